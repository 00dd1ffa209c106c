# Agreed floods in backlogs were lost behind ripples, or behind an alert that stood

An independent test of this round's rules found both on real nodes. Neither had a document.

**Ripples.** A rule kept 16 floods of each gauge, and each ripple across the threshold is one. So the true flood was forgotten before the other gauge's backlog came. A larger limit would only move the fault. The rule keeps 64, and then joins the two whose pause is the shortest for its age. To join the very shortest was our first thought, but old tides would then fill the list, and last night's pause would be the one to go.
The test is `no_number_of_ripples_behind_an_agreed_flood_makes_it_forgotten`. The cost is that two gauges which each ripple over 64 times in their backlogs can agree though they never rose together.

**An alert that stood.** Backlogs were searched only while no alert stood, so that more rows of a told flood would not raise it again. But dead gauges can keep an all-clear back for good. Each flood has the numbers of the alerts that it was part of, and an agreement is news unless its floods share one.
The test is `while_an_alert_stands_a_further_flood_has_one_document_whether_it_is_live_or_in_backlogs`, with an outage between any two minutes. It showed that a further flood still has no document of its own if the rule holds all through the backlogs, in the log's order. The gate then says `alert` throughout.
