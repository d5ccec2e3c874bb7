# Leads of a model tester of clients

Those that were reproduced are OPS-49 to OPS-52 and SEC-20. The others:

| Lead | Verdict |
|---|---|
| A revoked client exits with 5 and "no reply". | Reproduced. No controller answers, so the code is as documented, but the message lacks the cause. Reading OpenSSL's error queue named the revocation in only 3 of 6 runs, probably because the connection's reset overtakes the alert. That change was dropped. |
| Byte order marks within a file, blank lines with a tab and `1_000` are refused. | Not examined further. They give an error, not a wrong value. |
| `apply --wait` ignores a standby gateway's version. | Open, not run. From the source, a slice's health uses only the active gateway's version. It matters only if an outdated standby takes over. |
| A query of an unavailable vswitch holds a handler thread for 2 s. | True from the source, and now of traces too. A tenant can hold 16 of 64 threads, further requests queue as documented, and the status and metrics have their own threads. |
