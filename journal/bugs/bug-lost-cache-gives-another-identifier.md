# A follower that has lost its cache can give a flood its own identifier

Status: open. The audit found it, and [its fix](bug-lost-cache-skips-an-alert.md) left this.

While the past is withheld, a follower cannot know at which reading the sum passed its threshold: logs with more and with less earlier rain look the same to it. It must alert under the reading that it has, or let liars hold the alert back.
That fix first sent the others' alert afterwards in every case. If the flood was over, that alert followed its own all-clear, and stood.

The test is `known_issue_a_follower_that_lost_its_cache_has_the_same_documents_though_the_past_is_held_back`.
