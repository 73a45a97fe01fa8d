# 192. Estimates for dashboards

**The problem.** A dashboard writes its own SQL, and may have no place for a connection's options. So it could not ask for an estimate. Nor could any client of
the PostgreSQL port get an interval.

**Where the setting lives.** On the token, as the default of its sessions, since every tool has a field for a password. A connection's options and `SET` overrule it.

**Which columns are added.** The protocol describes a result before the job runs, so the columns cannot depend on how it ends.

| Option | Against |
| --- | --- |
| Only when the answer is an estimate | The columns of a prepared statement would change from run to run. |
| For every number, as Python's `intervals=True` | Grafana's time is a number, so it would draw `time_low` as a series. |
| **For each number that is computed from an aggregate** | The planner must say which those are: 25 lines. |

They come last, so a client that reads by position is not disturbed. A query with no aggregate gains none, so a pool's `SELECT 1` is as it was. The same
lineage now fills `keys` in every query's `started` event, which the web page had to guess after a reload.

**Cost.** None was measured beyond the planning that the port does anyway. With intervals on, a tool's own `SELECT count(*)` has three more columns,
which is why they are a setting of their own.
