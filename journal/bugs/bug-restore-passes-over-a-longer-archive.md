# A restore voided readings that its second archive held

**Found by** an independent test of the operator's tools.

South lagged by 2,000 readings of a flood. `restore node south --also north` opened north, cut its size down to south's, and went on. Every step exited with 0, and none of the 2,000 came back.
The second archive had been thought of only as a witness to old history, and only the guide said to restore from the longer one.

The command now stops if it can read anything but marks beyond the restore's end there. To compare sizes would have refused archives that differ only in a resting valley's marks, or whose surplus is damaged.
An archive that is not given to the command cannot be seen, since its copier is stopped by then.

`drops::a_restore_skips_nothing_on_a_backups_word_and_voids_nothing_that_its_second_archive_has` failed on the old program.
