"""Would keeping Parquet's strings as dictionaries bound a block's memory, with no copy?"""

import io
import time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

REPEATED = [f"{n // 5000}" + "x" * 4000 for n in range(20_000)]
DISTINCT = [np.random.default_rng(n).bytes(1000).hex() for n in range(5000)]
FILES = {
    "repeated, dictionary": (REPEATED, {}),
    "repeated, delta": (REPEATED, {"use_dictionary": False, "column_encoding": "DELTA_BYTE_ARRAY"}),
    "distinct": (DISTINCT, {}),
}

for name, (texts, options) in FILES.items():
    pq.write_table(pa.table({"text": texts}), stored := io.BytesIO(), **options)
    for coded in (None, ["text"]):
        file, times = pq.ParquetFile(stored, read_dictionary=coded), []
        footer = file.metadata.row_group(0).total_byte_size
        try:
            for _ in range(9):
                start = time.process_time()
                block = file.read_row_group(0, use_threads=False)
                times.append(time.process_time() - start)
            result = f"{block.nbytes / 1e6:.2f} MB in {min(times) * 1000:.1f} ms"
        except (OSError, pa.ArrowException) as error:
            result = str(error)
        print(f"{name}, footer {footer / 1e6:.2f} MB, as dictionary {bool(coded)}: {result}")
