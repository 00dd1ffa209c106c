# Hedged requests

A gauge whose own node lies lost 0.75 s at p99. The client's 1,315 lines of judging nodes are replaced by
[hedged requests](../docs/gauges.md#which-nodes-it-asks).
