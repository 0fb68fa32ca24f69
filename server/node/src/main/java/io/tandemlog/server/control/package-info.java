/**
 * Wires a node's control plane. Every class in this package and its subpackages runs on loop 0
 * unless it says otherwise.
 */
@NullMarked
package io.tandemlog.server.control;

import org.jspecify.annotations.NullMarked;
