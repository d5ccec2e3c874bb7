# Leads of the tester of links

| Lead | Verdict |
|---|---|
| Retained logs ignore the memory capacity. | Fixed as MOV-15. |
| Compiled configurations are not in the reported memory. | Fixed: the load report adds `get_config_bytes()`. Whether many large functions outlast the silence timeout was not run. |
| The queue lasts 6% less than 0.5 s for frames of 60 bytes. | Fixed as [MOV-42](bugs/MOV-42-headers-shorten-the-queue.md). |
| `GatewayArbiter::handle_suspicion` and `TransferPolicy` judge by address. | From the source: another process at the address can only make it look reachable. That withholds a verdict or a transfer and never causes one. GW-13's fix replaces such a gateway, and a vswitch's members compare incarnations. |
| 32-bit serials and datagram numbers wrap. | From the source: `is_serial_after()`, `Path::is_new_ack()` and `record_arrival()` use differences. The serial 0 counts as none, and its bytes are still acknowledged by offset. Not run. |
| Unresolved ARP entries fill the tunnel's send buffer. | Fixed as [MOV-43](bugs/MOV-43-dead-peers-fill-the-send-buffer.md). |
