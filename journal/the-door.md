# The door: shares, held copies, a budget and batches

## The problem

Four real nodes on one core saved 2,000 readings a second at a p99 of 0.15 s. Offered 5,000, they saved 662, and on links of 3 Mbit/s a flood made gauges hand in 40 entries for each one saved.

## What is left

A gauge whose budget a long stall has used up asks one more node every 8 s.
