# A power loss of 48 machines under the main job

## Questions

A local kill leaves the page cache intact, and one machine cannot carry the main job on 48 nodes. So only separate machines can answer these:

1. Does every acknowledged record of the main job survive when all servers lose their unsynced writes at once?
2. How long until the cluster serves again, and does it drain the backlog at the full rate?
3. Has the time of an exchange changed since the speed work, with the ledgers and the later fixes?
