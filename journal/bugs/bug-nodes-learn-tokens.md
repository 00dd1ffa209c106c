# A lying node could use its readers' tokens at other nodes

**Found by** an independent review of the documents' caveats.

## How it showed, and the cause

A server at one node's address noted the `Authorization` header of `tidewatch status`, and read another node with it. So a stolen node could go on reading a private log after its removal.
Clients sent one token to all nodes. And every node's file held that token, so a thief need not even wait for a reader.

## Options

| Option | Verdict |
|---|---|
| Bind the token to the node's URL | A node behind a proxy does not know its URL, and URLs change |
| Readers sign each request | That is a client certificate, which exists already |
| Send the whole token if the bound one is refused | It would ease upgrades, and any liar could ask for it |
| **Send a hash of the token and the node's key** | Chosen. The result is a token like any other, so a node's file can hold just that, and `curl` can send it |

## The fix

The Rust and Python clients send each node its own form. A node takes both the lines of its file and its form of each, so existing files and `curl` go on working.
The page has no code for this: a browser sends its password only to the node that serves the page, and that node could change any script. Its user types that node's form.

## What it costs, and what is left

On a private log, nodes must be upgraded before their readers. A request with a token costs the client one more hash.
A node whose file holds whole tokens knows them, and the guide says how to avoid that. Archives are shown whole tokens, since nodes and archives read each other and neither could be upgraded first.

## Tests

`tls::what_a_client_shows_to_one_node_opens_no_other` failed on the old program, and runs the guide's command. Python has `test_each_node_is_shown_another_form_of_the_token`.

## What the fix broke

Python programs set `roster.urls` to reach nodes through a tunnel. We first ignored that list, which Python's own tests showed, and then paired it with the keys by position, which an independent test of the gates showed.
A key is now found by its URL, and an address that the roster lacks gets the token as it was given. `test_a_token_reads_through_urls_that_a_program_has_set` shows it.

The same test gave every node a new key at its old address. A reader with the old roster was then refused everywhere, and a 401 names no epoch. Clients now answer a 401 by asking that node for its epoch, which needs no token. `old_rosters::a_token_reads_at_a_node_that_has_had_a_new_key` shows it.
