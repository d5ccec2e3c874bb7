# Leads of a model tester of clients

Those that were reproduced are OPS-49 to OPS-52 and SEC-20. The others:

| Lead | Verdict |
|---|---|
| A revoked client exits with 5 and "no reply". | Reproduced. No controller answers, so the code is as documented, but the message lacks the cause. Reading OpenSSL's error queue named the revocation in only 3 of 6 runs, probably because the connection's reset overtakes the alert. That change was dropped. |
| Byte order marks within a file, blank lines with a tab and `1_000` are refused. | Not examined further. They give an error, not a wrong value. |
| `apply --wait` ignores a standby gateway's version. | OPS-69 |
| A query of an unavailable vswitch holds a handler thread for 2 s. | SEC-23 |
