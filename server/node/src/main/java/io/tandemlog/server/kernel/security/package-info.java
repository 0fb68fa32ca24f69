/** Credentials and the rights that they give. See {@code docs/operations/security.md}. */
@NullMarked
package io.tandemlog.server.kernel.security;

import org.jspecify.annotations.NullMarked;
