# A WebSocket message opened a part of its follows

An independent tester (a model) found it. If one stream was invalid, outside the token's rights or over its limit, the others
opened.

## Cause

Only the gateway made those checks, for one follow at a time.

## Fix

The socket checks the names, the rights and its own follow count first, and on a refusal sends `ended` for every stream. If the
token's other connections have used up the limit, the gateway's refusal ends all follows of that message.

## Tests

`CredentialTest.webSocketOpensNoFollowOfAMessageWithARefusedStream`; `edge/websocket_partial_follow.py`.

## Cost

Each follow takes one more small object.

## Limits and wrong guesses

In the last case, follows of a message with over 512 streams can deliver events before they end. Holding all events until every
follow has opened was rejected, because one partition without a leader would delay the others.
