# Leads on carried data

Each was a bug.

| Lead | Shown with | Verdict |
| --- | --- | --- |
| Sparse matrices, `threading.local` and `putpixel` | The stand-in job | [Restored](bugs/data-in-libraries-lost.md) |
| `zip(schedule(), steps)` | The stand-in job | [Restored](bugs/zips-taken-item-not-restored.md). A real job with this and a `threading.local` failed before, and passes |
| An upgraded job's CSV for each epoch | The stand-in job | [Named](bugs/upgrade-writes-into-first-epochs-csv.md) |
| A new rank gets rank 0's path | The stand-in job | [It makes its own](bugs/new-rank-gets-rank-0s-path.md) |
| A gzip file with no `with` | Real processes | [Closed](bugs/stop-corrupts-open-gzip.md) |
| `check` passes dropped data | Real processes | [Named](bugs/check-passes-dropped-data.md) |
