# Tracing a packet without changing state

A trace must run the real functions against the live tables and leave no mark. Three designs were
considered, and only the last was built, so there are no comparative numbers.

- **Copy the tables.** Exact, but the cost grows with the state, on the packet thread.
- **Run the live functions and undo their writes.** Functions also keep members outside their tables:
  counters, token buckets, the NAT's random sequence. Each would need its own undo, and a forgotten one
  would be a silent change.
- **Run a second instance on an overlay.** A lookup that misses copies the live entry, and all writes
  stay in the copy. The trace holds only const references to the live state. The packet path pays one
  branch per missed lookup.

Two things did not follow from the overlay alone:

- A fresh load balancer has no Maglev table, and its fallback chooses another backend. The second
  instance therefore copies the live tables (`copy_derived_state`).
- An answer from a later vswitch, such as a reset, passes the earlier one again, where the traced flow
  no longer exists. Each query therefore repeats the trace's earlier inputs to that vswitch, and the
  switches keep nothing between queries.
