# Attempts at the controller's scale

Both were tried on a loaded machine, and neither is in the programs.

| Observation in `many-slices` | Attempt | Result |
|---|---|---|
| Each `apply` takes a flat 14 to 17 ms. The lab's polling of each slice took 12 of 43 s. | `alternatives/controller-statistics.patch` removes that polling, and a linear cost of each statistics request. | It builds, and was not timed. |
| A drain runs only 8 moves at a time (`max_moves_per_switch`). | `alternatives/controller-small-moves.patch` allows 32 small moves for each switch. | Inconclusive; `move_max` may be worse. |
