# A power loss left empty parity files

Real power losses showed it: `StoreParity` logged an `EOFException` on 49 of 49 starts.

**Cause.** `ParityFile.writeParity` renamed its file without a sync, on the grounds that parity can be computed again. But a table whose parity file exists gets no new one until the scrubber has checked it.

**Fix.** The content is synced before the rename. A lost rename only leaves the old file, or none.

**Test.** `ParityFileTest` records the JVM's file events, and requires a sync of the temporary file after its last write. It fails without the sync. The power losses were not repeated.

**Cost.** One sync for each table and each change of the MANIFEST, on a background thread.
