# Settings and name lists that silently meant something else

## Problem

In release 0.1.0, `data-dir = /data  # disk 2` started an empty node in a directory of that literal
name, and so did quotes or a no-break space. `--secret-file "$UNSET"` turned authentication off. A secret
given in place of its file was printed. `streams | read --streams-file -` omitted names that
`streams` had escaped.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Comments and quotes | Refuse or interpret them | Interpret ` #` and straight quotes, whose meaning nobody doubts. Refuse other formats' syntax, such as `;`, `$` and `~`. |
| A node that already ran in the literal directory | Interpreting the line would start it empty once more | Refuse to start while that directory exists |
| Quotes or a comment in a variable | As in the file, or refuse | Refuse, because whatever set the variable was expected to remove them |
| An empty path | Fall back to the next source, or refuse | Refuse. With no other source, a fallback still turns authentication off. |
| A path that may be a secret | Recognize secrets, or recognize paths | Any text can be a secret, so a value is printed only if it or its directory exists |
| Unusual stream names in a list | Print them raw into a pipe, use JSON quotes, or use `$'...'` | Raw output loses outer spaces and still reaches terminals through `head`. A name may start with `"`. No name starts with `$`, so `$'...'` changes the meaning of no existing list. |

The first version only removed no-break spaces around a value. Generated variants of a sample file
showed that one inside a value still named another zone, so that is now refused.
