# The independent fault check

## Problem

The promises had been tested only by the authors of the code that keeps them. This check was written from the brief
and the documents, without reading the execution, exchange, spill or store code. Its author had read the coordinator's
query registry and session interfaces, for the web page.

## Design

- **Cuts use nftables, not the harness's proxy.** A proxy covers only the connections that a worker accepts, so it
  cannot isolate one worker, and all shuffle traffic would pass through Python.
- **A lasting fault stays until the cluster recovers.** With a fixed duration under 60 s, the repair would end any hang
  before the check saw it. This is what found the hung store.
- **Faults come one at a time**, so that an error can be attributed, and a worker's fault can be allowed none.

## Mistakes

- The first injector listed `/proc/PID/fd` and then opened an entry. A descriptor was reused in between, and it
  overwrote a source Parquet file. It now pins the file with `O_PATH` and checks its device.
- Scale 0.001 with refusals gave 45 s queries on the shared machine, too slow for 200 faults. The runs below use 0.0002,
  so spilling comes from the refusals and not from the data's size.

## Results

Five clusters ran at once on 32 cores with a load average above 100, so the times are pessimistic.

| | First round (two builds) | Second round, at 3bb07d0 |
|---|---|---|
| Faults | 294 | 196 |
| Answers checked, and wrong | 12,720 and 0 | 5,452 and 0 |
| Queries that spilled, and were retried | 11,764 and 1,981 | 5,142 and 1,241 |
| Highest VmHWM, of 200 MB | 178.1 MB | 175.7 MB |
| Late releases, lost saved results, errors that were not allowed | 0 | 0 |
| Queries neither ended nor restarted after 60 s | 13 of 13 hung stores | 2 of 5 slow disks |

Seconds until every query in progress had ended or restarted, as median and maximum. A query that a fault does not
restart must finish, so this is an upper bound on the time to a retry.

| Lasting fault | First round | Second round |
|---|---|---|
| Worker killed | 4.1, 12.1 | 1.1, 22.7 |
| Worker paused | 11.0, 11.7 | 11.0, 11.5 |
| Worker cut off | 11.0, 23.4 | 11.1, 53.9 |
| Two workers cut apart | 9.9, 10.5 | 30.1, 39.2 |
| Spill disk frozen | 11.0, 13.9 | 11.4, 12.1 |
| Spill disk slow | 9.0, 20.0 | 23.4, over 60 |
| Store frozen | over 60 | 31.2, 32.2 |

## Findings

1. **Fixed:** a hung store directory had no timeout.
2. **Open:** a spill disk that is frozen about 85% of the time, in 0.3 s stalls, is never avoided. Other queries kept
   finishing, at a fraction of the rate, but 11 had not ended after 60 s. The limit was left as it is.
3. **Open:** queries that nobody cancelled sometimes fail with 57014, "cancelled before it was published", during a fault
   of the store or their coordinator. The error is allowed there, but its SQLSTATE is misleading.
4. **Unexplained:** in one more run of the second round (seed 13), a worker died of SIGHUP after eight faults, which
   ended that run. No Plimsoll code sends that signal, and it came as the shell that had started the run exited. The
   seed's second run, of 28 faults, is the one counted above.
