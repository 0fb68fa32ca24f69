# The status page showed guesses and old states as facts

## Finding

The tester of the page (PG1 to PG11) found, above all, "No stream is behind" beside agents that were behind, history that silently lacked a node, a live view that was 13 s old, and a green state after the tab was hidden.

## Cause

The page preselected the most frequent cursor, which held an id. It ranked streams without the cursor, kept the first version of each point, and did not notice that it had stopped polling.

## Fix

The page reads the states itself, selects only a cursor that can be an offset, and names it with the streams that it has left out. Each point says whether every node has measured it, and a node that answers again causes a refetch. The live view skips ahead, and holds new records while one is open. A hidden page drops its state. The metrics open with the token.

## Test

`StatusPageAccuracyTest` and `StatusPageTest`, in Chromium.

## Cost

A requested scan sends the state of every stream with the prefix to the browser.
