# Taking out `silent_after = "20m"` was not seen as an edit

An independent test of the clients found it. A window with a hole of 15 minutes stayed `clear` after that edit, where a new follower with the same rules said `unknown`.

A cache is used only under the condition that made it. That named the limit, which is 20 minutes by default too, but not whether the gauges' pace comes first. It now tells the two apart.
We compared it with each other field of a rule, and none that decides an answer is missing. Such caches are read again once.

The test is `a_cache_is_of_no_use_once_silent_after_is_put_in_or_taken_out`, in `crates/rules/tests/cases/paces.rs`.
