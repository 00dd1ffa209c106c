# A node's memory in an overload, and under very large allowances

## An overload

The known issues said that an overloaded node had passed 128 MB. That figure, 154 MB, came from the runs of throughput, which set `limits.memory_mb` to 400. We repeated overloads with the default of 80, on four real nodes of a development build, with 4,000 gauges:

| Offered a second, for 8 s | Cores for the nodes | The most that a node held |
|---|---|--:|
| 160,000 | four, shared with the gauges | 91 MB |
| 200,000, through gateways | the same | 113 MB |
| 20,000 in a stall, each gauge on its own connections | the same | 117 MB |
| 80,000 | one | 114 MB |

Each is one run. So we could not show the bug with default settings. The gaps between allocations still have no proven bound.

## Liars, under very large allowances

Status: open. Allowances of over 51,000 readings a second make vertices larger. With those of 40,000 gauges, two liars of seven that hold every lane in an outage make the protocol alone hold 118 MB, where 80 are its part.

We tried letting larger vertices be full for fewer unsealed rounds, in proportion. That gave 88 MB, which is still too much, since a node must allow for an author whose seal is six rounds newer.
And with five lanes it left only five full rounds, which an honest valley under load has open all the time. Its vertices would then shrink to 8 KiB just when seals are slow. So we took it out.

A node holds several times a vertex's bytes. To lower that is the cure that is left. `known_issue_two_of_the_largest_vertices_for_each_slot_leave_a_node_room_to_spare` shows the bug.
