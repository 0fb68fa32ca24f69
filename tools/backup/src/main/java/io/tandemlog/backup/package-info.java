/** Creates, verifies, prunes and restores backups. See {@code docs/internals/backup.md}. */
@NullMarked
package io.tandemlog.backup;

import org.jspecify.annotations.NullMarked;
