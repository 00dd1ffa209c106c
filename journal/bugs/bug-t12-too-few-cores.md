# T12. On too few cores, a burst or a surge takes more than 3 s

Status: open.

## How it showed

With seven real nodes and all clients on two cores, 3,995 readings at once had a p99 of 1.4 to 3.4 s. On three cores, a backlog of 60,000 took 13 to 18 s. On 1,000 nodes and 192 cores, the surge of `storm` took 22 s,
and `rejoin-surge` has never run at its own size. 400 nodes jam 32 cores. Once, all 42 nodes of a full machine logged nothing for 11 s in `mute-stretch`; that has not recurred, and is not explained.

## The cause

Every node checks every reading and every certificate. When readings come faster than that, they queue.

## What was tried

[A slower pace on a busy node](../decisions/bursts.md) saved a sixth of the work, and was taken back, since liars could use it to have correct authors dismissed.

`burst` was later profiled once on real nodes, with the release program, and all seven nodes and their clients on two cores of a busy machine. Its p99 was 1.6 s. Of 5.1 s of processor time in the whole run, starts and final checks included, 37% went to BLS, 13% to Ed25519,
15% to the kernel and 9% to allocating and copying. No function outside BLS had 3%, so there was no plain waste to mend. That is 1.3 ms for each reading, on all seven nodes together. Half a core has 1.5 s of work to give in 3 s, which would take a program three times as quick.

## The test

[`burst`](../../scenarios/known-issues/burst.toml) on half a simulated core takes 7 to 12 s, and [`surge`](../../scenarios/known-issues/surge.toml) on cores 16 times as slow takes 9 s. Both are expected failures.
They have far less processor time than the real runs had, so that they fail every time.
