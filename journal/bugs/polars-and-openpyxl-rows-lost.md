# A history in Polars or openpyxl lost its rows

**Found by** an independent test of carried data.

**How it showed.** Each pass had `df.extend(row)` or `sheet.append(row)`. A resume exited 0 without the earlier rows.

**Cause.** These objects hold more than plain data, so they were neither saved nor named.

**Fix.** `parts/native.py` reads them. A DataFrame is saved. A sheet whose values have changed is named as unsaved, and so is a DataFrame of over 16 MiB whose shape has.

**Test.** `tests/state/test_native_data.py`, which skips these cases without those libraries.

**Cost.** Each search copies a small DataFrame, and reads all cells of a sheet. A long job that fills a sheet exits 2 at its resume.

**What is left** belongs to [`unseen-data-lost-at-resume`](unseen-data-lost-at-resume.md): a write-only sheet, a cell's style, and a value that is assigned in a large DataFrame.
