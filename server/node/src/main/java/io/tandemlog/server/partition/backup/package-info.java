/** A partition's part in backups and restores. See {@code docs/internals/backup.md}. */
@NullMarked
package io.tandemlog.server.partition.backup;

import org.jspecify.annotations.NullMarked;
