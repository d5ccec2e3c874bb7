# Explicit zero and empty values

With its last address commented out, `source:` matched every address. `packets_per_s: 0` meant
1,000,000, and `consolidate --site "$UNSET"` consolidated every site. The cause is one: proto3 stores
"omitted" as zero, and the readers discarded the difference.

| Option | For | Against |
|---|---|---|
| `optional` on every field | Zero can have its literal meaning | Lists have no presence. No slice limit has a useful zero. |
| A field option in the `.proto` files | Next to the field | Every generated header would include `descriptor.pb.h`. |
| Refuse every explicit zero or empty value | No list to maintain | `rules: []` and `loss: 0` mean what they say. |
| **One table in `config/explicit_values.cc`** | Covers lists; drives both readers, the JSON writer and both schemas; no stored byte changes | A new field must be added to it. |

Only the last was built for these fields, so there are no comparative numbers. Function settings,
where zero is often meaningful, use `optional`.

The writer had to change too: it printed every zero, so the output of `GET` could not have been sent
back. It now parses protobuf's output and erases those keys. The first version wrote DEL and C1
control characters unescaped, which two existing tests caught.

Protobuf's JSON parser has three more ways to produce an empty list: `[null]`, `[[]]`, and a repeated
key whose first value a check on a JSON tree would not see. Requests are therefore parsed a second
time by the same parser, as a `Struct`, which refuses repeated keys.

`move.vswitch: ""` was refused at first, which broke the audit's clients: they use that documented form for
a whole slice. It stays, because a move loses nothing and the request still names one slice.

Checking a firewall of 4,096 rules and 16,384 prefixes through the API takes 0.24 s with both extra passes
(one run, on a loaded machine).
