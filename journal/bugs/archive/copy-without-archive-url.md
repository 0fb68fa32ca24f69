# A copy without `archive-url` approved the deletion of its original's objects

**Found by** the tester of the operator's tools, a model (OT3-1).

**Symptom.** A copy with its own id started without `archive-url`. It was healthy and had no warning, so the operator deleted the original's subdirectory as the manual allowed. All 16 streams were lost, or 4 if only one node lacked the setting.

**Cause.** The warning came from `ObjectSearch`, which exists only on a leader with the setting. A node without it made no request, so it reported no failure either.

**Fix.** Such a leader of a copy scans its index for references to the original (`ForeignObjectCheck`), and warns until it finds none. Every node without the setting warns while a rule archives. The manual names the setting for a copy.

**Tests.** `ArchiveHistoryTest.copyWithoutArchiveUrlWarnsThatItNeedsTheOriginal`, and `outside/copy_without_archive_url.py`, also with `--one`.

**Cost.** In a copy without an archive, each replica scans its index once after a start, when it first leads.
