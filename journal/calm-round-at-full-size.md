# What a calm round costs on 1,000 nodes

## The question

[On 1,000 real nodes](marks-at-full-size.md) `valley` had become slower and dearer than in 0.1.0, and on 100 nodes it had not. Where does the processor time go at that size, in each program,
in a calm second and in the load's first two? One machine holds 300 nodes, whose votes and relays take other paths, so this needs the 24 machines again, with a profiler on some of them.
