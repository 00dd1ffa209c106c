# With TLS as the guide set it up, nodes could not show a peer the changes that it had missed

**Found by** an independent test of the operator's tools. After a blackout, seven sound nodes of ten never resumed, since one had slept through a change. No log spoke of a certificate.

## The cause

The guide gave the private CA only to clients. Nodes reach such a peer at its `https://` URL, and dropped the error, since most peers that fail are simply down.

## Options

| Option | Verdict |
|---|---|
| Do not check the certificate | Nodes also ask their peers how much history those have dropped, and that answer does not prove itself |
| Take the CA from the node's own certificate | That file does not hold it |
| Show the changes over UDP | The sleeper has no key for its new peers, so it would have to take megabytes from anybody |
| **Give nodes the CA in the guide, and have each try a peer when it starts** | Chosen |

## What it costs, and what is left

It costs one request at each start, under TLS only. A valley that was set up by the old guide gets a warning, and needs the setting. Until then a sleeper needs the newest roster by hand, as its status says.

## Test

`tls::a_node_that_lacks_its_peers_ca_says_so_before_it_is_needed` failed on the old program.
`known_issue_nodes_that_lack_a_private_ca_show_a_sleeper_the_changes` shows what is left, and `nodes_that_are_given_a_private_ca_show_a_sleeper_the_changes` is its control.
