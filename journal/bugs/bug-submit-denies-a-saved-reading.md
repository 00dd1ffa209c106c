# `submit` denied readings that were saved, and Python rounded a value

An independent test of the clients found all three on real nodes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `submit --entry` and Python said that the log held something else, of a reading that a logged pack held. A caller that signs it anew doubles it | Only `tidewatch gauge` compared rows, and the others compared whole entries | The comparison has moved into `Reader::confirm`, and Python has the same. Both give the pack's receipt | `every_reader_gets_each_reading_of_a_packed_backlog_once`, and Python's test of a backlog |
| Python called a saved entry false once its gauge had a new key | It checked under the newest key before it asked | It also hands in an entry under an earlier key, if the log has that number. Handing in any such entry would turn a quick refusal into a timeout | Python's test of changes of the roster |
| With a decimal precision of 4, Python signed 123.456 as 123.5 | `scaleb` rounds in the caller's context | It takes the digits as they are | `test_the_callers_precision_rounds_no_value` |

The second fix costs one proof of freshness for an entry under an old key. The others cost nothing.
