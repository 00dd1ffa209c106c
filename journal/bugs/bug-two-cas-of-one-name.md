# Of two CAs with one name, only the first let its clients read

**Found by** us, while [mending revocations](bug-revoked-certificates-still-read.md).

A CA was renewed with a new key under its old name, and each had a revocation list. The new CA's clients got 401.
The verifier takes the first list that bears the issuer's name, and fails if that list has another key's signature.

A node now has one verifier with each name's first list, one with the second, and so on, and a certificate must pass any one. All lists' serial numbers are still checked afterwards.
To match lists to CAs ourselves would have needed their signatures checked, or key identifiers that a list need not have. The cost is that a serial number which one such CA revokes is refused for both.

`revocations::two_cas_of_one_name_both_let_their_clients_read` was an expected failure. It now also shows that the second list revokes.
