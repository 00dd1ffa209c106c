# A follower kept quiet about a refused login, and an export that fell behind

A check of the product against its protocols' specifications found both. A follower whose broker was first down never said that its login was then refused. An export to a broker 60 ms away sent 150 entries a second of 2,000, without a word.

## The causes

Each loop that retries told only the first failure of a spell. So did those for the state and for receipts, and the connection for gates' challenges told none at all. Nothing compared the export's place with the log's.

## The fix

All of those loops share `follow/trouble.rs`, which tells each different cause once. Telling every change of cause would fill the log when two alternate. The gauge's own connection already did right.
An export that has not sent what was read 5 s ago says so, once a minute, and says when it has caught up.

`--spread` did not become the default. It gives up the log's order, and a subscriber that drops repeats by its highest index would then lose entries in silence. A late export loses none.

## The tests

`a_follower_says_that_its_login_is_refused_by_a_broker_that_was_down` and `an_export_says_when_it_is_behind_and_when_it_has_caught_up`, in `cli/outlets.rs`. The notices about challenges have no test.
