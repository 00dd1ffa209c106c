# An import that root ran left `skipped` to root

It was on the list of known issues, with no test. A model that gave such entries their tests found it simple to mend.

## How it showed

A gauge's service owns its spool. An operator runs an import there as root, and one of its rows is skipped. The new file `skipped` is then root's, so the service cannot add its own skipped rows to it.

## The cause

A new file belongs to whoever makes it.

## The fix

A file that is made in a spool or a node's data folder goes to that folder's owner, if the process may give it away. Only root may. A file that was there already is never given away, so a link that the folder's owner has planted gains them nothing.

The spool's `roster-checked` and a first `seal` are written in other ways, and can still be root's. Neither holds a row.

## The test

`an_import_leaves_a_spool_to_its_owner` failed on `skipped` without the fix. It shows that only if it runs as root, as CI does.

## The cost

Making a file takes one more `open` and two `fstat`. Opening one that exists takes what it did.
