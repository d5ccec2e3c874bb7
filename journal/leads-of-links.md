# Leads of the tester of links

| Lead | Verdict |
|---|---|
| Retained logs ignore the memory capacity. | Fixed as MOV-15. |
| Compiled configurations are not in the reported memory. | Fixed: the load report adds `get_config_bytes()`. Whether many large functions outlast the silence timeout was not run. |
| The queue lasts 6% less than 0.5 s for frames of 60 bytes. | Confirmed from the source, and not fixed: `can_retain()` counts each record's header of 4 bytes, and the policer does not. It needs over 63 Mbit/s of such frames. |
| `GatewayArbiter::handle_suspicion` and `TransferPolicy` judge by address. | From the source: another process at the address can only make it look reachable. That withholds a verdict or a transfer and never causes one. GW-13's fix replaces such a gateway, and a vswitch's members compare incarnations. |
| 32-bit serials and datagram numbers wrap. | From the source: `is_serial_after()`, `Path::is_new_ack()` and `record_arrival()` use differences. The serial 0 counts as none, and its bytes are still acknowledged by offset. Not run. |
| Unresolved ARP entries fill the tunnel's send buffer. | By calculation: each holds up to 208 KiB by default, and the packaged unit has `CAP_NET_ADMIN`, which gives 32 MiB. It takes about 150 dead peers on one subnet. Without the capability and with the default `wmem_max`, two could suffice. Not run, and open. |
