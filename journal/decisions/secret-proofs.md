# Nodes prove the secret instead of sending it

## Problem

Without TLS, every dial and call had the secret in its first frame. Nodes call addresses that are no member's any more: those of their join lists, and those of lost nodes.
A program that later listened at one [got the secret](../bugs/security/secret-sent-to-former-address.md) about 70 times in 30 s, without sending a byte.

## Options

Only the last was built. The others were weighed by reasoning.

| Option | Verdict |
|---|---|
| Stop calling former addresses | The calls find moved members and stop lost nodes. A dead member's address has the same fault. |
| The acceptor proves first, to whoever asks | Anyone who can connect would get an HMAC against which to guess the secret offline, which is a new exposure. |
| Only the caller proves, for a nonce of the acceptor | A listener could still pose as a member, and send metadata that retires the caller. |
| A password-authenticated key exchange | It would protect short secrets, but the JDK has none, and TLS is the supported protection. |
| **A request with a proof, the acceptor's proof, and the caller's proof in `HELLO`** | Chosen. Only a party that used to get the plaintext gets an HMAC. A wrong secret is still refused and counted by the acceptor. |

## Release 0.3.0

It knows only the plaintext, and anyone can imitate its refusal of the new frame. So the fallback depends on what the caller knows, and never on the answer alone.

| The caller | Falls back | Why |
|---|---|---|
| At format level 2 | Never | No member needs it. |
| At level 1 | After that refusal | A rolling upgrade needs it, also for calls to lost nodes. A listener that only listens gets nothing. |
| Without metadata | Only for the address of a peer that has dialed it with the secret | An unknown level takes the safe branch. The exception lets an emptied member rejoin among nodes of 0.3.0. |

## Cost and limits

- A connection between nodes takes one more round trip, and one more connection if its acceptor runs 0.3.0. Nodes with TLS or without a secret are unchanged.
- A node that is added during the upgrade needs an upgraded member in its join list.
- At level 2, a lost node that returns with 0.3.0 is no longer reached by the members' calls.
- Without TLS, a node with a secret no longer opens a session with one that has none.
- The proofs are not bound to the connection, so a listener that relays them to a live member can take that connection over. Binding them to addresses would break aliases and address translation.
