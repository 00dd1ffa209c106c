# Revoked certificates still read

Status: fixed.

## How it showed

Two independent tests of the listeners got 200 with a certificate that OpenSSL called revoked by the same file. One had appended a CA's new list to its old one. In the other, the root had revoked an intermediate CA.

## The cause

The library heeds only an issuer's first list, and we had told it to check only the client's own certificate.

## The fix

The lists are dealt into sets in which each issuer comes once, and a whole chain must pass every set. To sort by date would have been less code, but two lists of one second tie, and a CA may split its list.
An intermediate whose issuer has no list passes, as it did, so no sound setup is shut out.

The search for the same mistake found a third way. A bundle in `tls.client_ca` often holds the intermediate too, and a trusted CA is never checked. A CA that a list revokes is now left out. If none is left the file still loads, since a failed reload would keep the old CAs in use.

## What it costs

A chain is verified once more for each list that its CA has in the file. A certificate whose hold is lifted reads again only once the old list is taken out.

## The tests

Two tests in `cli/revocations.rs` failed before. The third is the honest side.

## Attempts to break it

An independent test had two CAs of one name, as in a change of keys. Every chain then met the other key's list in some set, so all clients were refused. We dropped the sets. The library checks a client's own certificate as it did before, and every certificate that a client shows is then looked up by issuer and serial number in all lists. That also ends the cost of each further list. The second CA of one name is still refused, as it always was.
