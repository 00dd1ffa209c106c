# R2: a liar that keeps having the authors dismissed still piles up rounds

Status: open.

## How it showed

One node of four is away, so the quorum needs the liar. In one round of three it holds back its echo until the authors time out, signs the timeout votes, and readies nil. It signs no seal.
After five minutes, 745 rounds had piled up, a node held 9 MB, and the valley took 7 s to resume. After 29 minutes an earlier run had 1,880 rounds and 26 MB. Traffic stays flat.

## The cause

Each dismissal truly needs three further rounds as anchors, so [the limit on rounds](bug-k5-h6-r1-rounds-pile-up.md) gives way. By reading, each liar can also have nine rounds by claiming a lost journal, which adds up in a large valley.

## What was tried

These rounds wait for a pace that slows as they pile up, so their number grows with the square root of time. That took the resume after one minute from 29.5 s to 2.4 s.

No rule can bound the pile and stay live. The correct nodes see just what they would see on a slow network with no liar, where they must go on until three rounds commit. A pause that doubles would nearly bound it,
but the valley would then need about as long to resume as it was down.

The 7 s were traced. The returning node took 3.5 s to get the pile's certificates, at 200 rounds a second, and the valley then took 3 s to dismiss the silent authors and commit anchors. Larger answers to probes would shorten
the first part, and were not tried. It would still grow, since the node must order every round before it can sign a head.

## The test

`known_issue_a_liar_that_keeps_having_authors_dismissed_piles_up_no_rounds`, in which a hundred rounds pile up in half a minute.
