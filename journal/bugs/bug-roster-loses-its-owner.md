# Root's `tail` took a roster from its service

**Found by** an independent test of files as people keep them. After a change of the roster, root ran `tail` on a file of mode 0640. It then had root's group, and the service could no longer read it.

Any command adds new changes to its roster by renaming a draft over it. That kept the mode and not the owner, and set even the mode only after the rename.

`durable::rewrite` now gives the draft both before anything is written. A change's file had the same fault, and uses it too. Appending in place would keep the owner for nothing, but a power cut could tear the one file that everything trusts.

Only root may give a file away. So another user leaves a file as it is, with a warning, unless all may read it. Access lists are not copied.

`old_rosters::a_file_that_is_rewritten_keeps_its_owner_and_mode` failed on the old program.
