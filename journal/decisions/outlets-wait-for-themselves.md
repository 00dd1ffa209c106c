# Each outlet waits only for itself

## The problem

Five finds had one shape: a document waited for something that was none of its business, or lost its place in a restart. A [dead broker](../bugs/bug-dead-broker-stops-other-outlets.md) stopped the webhook, [one body](../bugs/bug-one-body-blocks-a-webhook.md) or [4,000 others](../bugs/bug-alert-behind-4000-documents.md) held up an alert, and [a kill](../bugs/bug-old-all-clear-after-a-kill.md) left an all-clear last in a flood.
The invariant is that an outlet waits only for itself, and a document only for those of its own rule and gauge, through kills.

## The broker

| Option | Why, or why not |
|---|---|
| Give the publish a time limit | It cancels the queue of refused documents midway, which can lose an owed all-clear. A hung broker would still cost each of 4,000 documents that time |
| Keep finished documents in a queue | Each has up to 128 receipts, so a long outage has no bound on memory |
| **A second outbox of drafts, with the last 64 documents kept whole** | Drafts are small and bounded. A calm broker costs no second fetch of receipts |

That outbox must not ration again. On paper a second ration took the loan from an alert that follows an all-clear, and left the all-clear last for a minute.

## The webhook's order through a kill

| Option | Why, or why not |
|---|---|
| Write the bookmark after each document | It wears out flash, and there is still a moment between the post and the write |
| Post whatever is offered again | The last word is right in the end, but an old all-clear arrives in the flood. One that was refused before arrives last for a receiver that drops repeats |
| Remember each subject's newest index | After an edit of a rule, a later document can have an earlier index |
| **A synced list of the last 32,768 identifiers** | It is exact. If it is lost, the second option takes over |

The list costs one small sync for each document.

## Whose fault is an error?

A 500 may be an outage, or a receiver that chokes on one body, as a 404 may be for a ticket that somebody has closed. If it is an outage, letting a later document pass can lose the earlier one, when the receiver recovers between the two posts. If it is the body, waiting loses every later alert of that gauge.
So statuses that only an outage gives never let anything pass. Others do after six in a row, which takes 15 s, and only for an alert, straight after the earlier one has failed once more. What is left is a recovery between the two, and [such tries grow rare](../bugs/bug-slow-errors-cost-a-document.md) while the later alert fails too.

Four lanes post at once, of which two may be ones that have failed. So bodies that hang for 30 s cannot take the places of new alerts.

## A document that was passed

At first it was given up, so a receiver that recovered between two posts lost one. The options were weighed on paper, and only the last was built.

| Option | Why, or why not |
|---|---|
| Let nothing pass | A 404 for one all-clear would hold up that gauge's alerts for good |
| Tell a recovery from a bad body by repeating a document that was taken | There may be none, or it may be an all-clear in a flood |
| Post the passed ones at once, and repeat the newest | A receiver that drops repeats, as the manual tells it to, is left with an old all-clear |
| **Post it when it says the same as the newest, and let the newest follow** | The last word is of the right kind whether or not repeats are dropped, and nothing is lost |

So an all-clear that an alert has passed waits for that flood's end. Late documents are tried only straight after one that was taken, so a bad body costs one post each time, and six in all.

## A witness

A second reading found that late documents still [arrive out of order](../bugs/bug-recovery-reorders-a-webhook.md). The option of repeating a document that was taken had been turned down too soon: the last one taken is already the receiver's last word on its subject, so to repeat it tells nothing new, even if it is an all-clear.

| Option | Why, or why not |
|---|---|
| Give up whatever is passed | The order is strict, but a recovery then loses a document, which was the first regression |
| Let only alerts pass | No alert follows its own all-clear, but one bad body then always puts an all-clear out of order |
| Send the later alert ahead under another identifier | It pages twice, and the identifier is not its CAP document's |
| **Repeat the last document taken, and pass only what fails straight after it, four times over** | A recovery is met by the repeat, and the lane then goes on in order |

Each trial posts the failing body twice, since a balancer with one dead server of two would otherwise give it every error. By calculation, a receiver that fails at random has a sound body blamed in at most one turn of 2,000. A body that was blamed is not tried so again, or two bad bodies would cost repeats for ever.

Some risk must stay. Until a later document is taken, a receiver that is down gives the same answers as one that fails on this body and on repeats, or that has had nothing to repeat. A policy that ever passes the second has a moment at which the first can recover. So such tries are still made without a witness, and from the 64th error on if the witness fails too, and late documents remain for them.
