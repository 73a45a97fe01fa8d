# A job waits for as long as its coordinator can renew its lease, but cannot commit

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** a tester of the core
- **Tests:** `tests/external/test_cut_off_coordinators.py::test_a_job_finishes_though_its_coordinators_packets_to_etcd_are_lost`

**How it showed.** One node of three lost its packets to etcd that were over 1,400 bytes, as on a route with too small an MTU. Its job, of
500 groups, stayed `running` for all 75 s of the fault. When all its packets to etcd were lost, another node finished the job within
seconds.

**Cause.** `replace_job_state` in `node/src/cluster/records/jobs.rs` retries for ever, while the small renewals keep the lease. The node
neither gives that up nor gives notice, and no standby looks at whether the job's state still advances.

**Fix.** A coordinator whose write has lasted 5 s [asks a peer to take its job](../691-a-node-that-alone-cannot-write.md). The peer does if etcd
takes a write of its own, and the job's state has not moved 3 s later.

**Cost.** Each job that such a node coordinates loses about 8 s. The node keeps its tasks, which need no etcd.
