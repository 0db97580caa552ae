"""The process that holds a copy of the ledger, and may lead the job."""
