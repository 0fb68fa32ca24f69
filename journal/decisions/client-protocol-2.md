# Client protocol 2

## The problem

Four known issues of release 0.2.0 had the remedy "upgrade the client". Each fix had added a field or a feature bit to protocol 1, and a node
still served a client without it, with the old bug: a commit with too low a timestamp, a keyed transaction stored twice after the key window, commits stored twice under
a changed client id, and a follow that skipped records. Optional fields were recognized by the bytes that remained in a frame, so only
one change at a time could extend a frame, and a node silently ignored any field that it did not know.

## The decision

Nodes accept only version 2, in which those fields are mandatory. The fixed fields of `HELLO` and `CONNECTION_ERROR` are frozen, so a
released client shows the refusal and its remedy. Peers keep version 1 in `HELLO`, and negotiate their messages separately.

Frames end with tagged fields, `tag:u8 value:bytes`. An odd tag is required, and a node that does not know it refuses that request.
Without that rule, a node of this release would acknowledge a later client's transaction that closes a stream, and leave the stream open.

| Option | Why not |
|---|---|
| More trailing fields | Two changes conflict, and an unknown field cannot be refused. |
| A count before the tagged fields | It costs a byte in every frame, and the frame's length already says where they end. |
| Protocol Buffers | The Python client would gain a dependency, and unknown fields are always ignored. |
| Varint tags in any order | A frame of 32 MiB could hold millions of fields. Ascending one-byte tags bound them at 255, and exclude repeats without a set. |
| Only feature bits in `WELCOME` | A retransmission can reach another node than the one that advertised the feature. |

A frame without tagged fields has the same bytes as in version 1, and its parser allocates nothing for them. The codes of planned
features are reserved in `docs/reference/protocol.md`, without code.
