# Encrypted datagrams

**Long payloads now have [a quicker form](leaner-wire.md#the-links-cipher).**

## The problem

Datagrams between nodes were tagged and sent in the clear, which fails a security review. They were to be encrypted if that cost under 3% of a node's processor time, and otherwise only by a switch.

Link keys come from the roster, with no handshake, since a node talks to 999 peers and to each seldom. So a usual AEAD has no safe counter: a restart, a restored disk or a twin would repeat it under the same key.

## Options

The times are nanoseconds for one payload, the best of 300 runs of 200, on a core with AVX-512 and VAES. The AEADs' include setting up the key, since a node would not keep 2,000 expanded keys warm.

| Option | Bytes added | 100 B | 600 B | 1,180 B | Verdict |
|---|--:|--:|--:|--:|---|
| The keyed BLAKE3 tag alone, as before | | 170 | 919 | 1,849 | |
| AES-256-GCM in its place, with a random nonce | 12 | 235 | 304 | 370 | Quickest, but 2% more bytes, 2^32 datagrams for each key, and slow on gateways with no AES instructions |
| ChaCha20-Poly1305 in its place, likewise | 12 | 246 | 448 | 681 | The same bytes and limit. A link of four busy nodes reaches that limit within weeks |
| XChaCha20 beside the tag, with the tag as nonce | 0 | +426 | +774 | +1,246 | Written first. It needs three more crates |
| BLAKE3's output stream beside the tag, likewise | 0 | +121 | +231 | +318 | **Chosen** |

I had expected a cipher to beat a hash's stream. But BLAKE3 makes 16 output blocks side by side, while its tag must take a chunk's blocks one by one.

Using the tag as the nonce is the SIV construction. It needs only that the tag and the stream are pseudorandom under separate keys.

## The cost

In `valley` on 1,000 nodes, a node sends 606 datagrams a second of 650 bytes, and receives a few less. At 0.24 µs each that is 0.3 ms/s of 77, or 0.4%. This is a calculation: runs differ by more.
Without AVX-512 the stream should cost about what the tag does, which is 1.5%. That was not measured. So there is no switch.

## What it leaves

Equal payloads on one link give equal datagrams, and lengths show. There is no forward secrecy. Any one of the nodes can give the whole log away in any case.
