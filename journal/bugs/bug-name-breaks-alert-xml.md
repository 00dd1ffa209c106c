# A name made alerts ill-formed

An independent test of the listeners found it. A gauge's name began with U+FFFE, a byte order mark that was read the wrong way round. Expat refused that gauge's alerts.

## The cause

XML cannot hold that character, U+FFFF or most control characters. A rule's wording was checked for them, but names come from the roster. The valley's own name, which is the default area, had the same fault.

## The fix

The one function that writes a document puts U+FFFD in their place. Refusing such names would have stopped rosters that are in use. `verify` derives the same text, so it now refuses an earlier, ill-formed document, as every XML reader does.

## The test

`names_that_xml_cannot_hold_leave_a_document_well_formed` in `crates/follower/tests/documents.rs`.
