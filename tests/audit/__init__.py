"""The audit: two recorders that judge the engine from outside, against journal/audit/promises.md. See README.md."""
