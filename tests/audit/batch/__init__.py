"""The recorder of batch jobs."""
