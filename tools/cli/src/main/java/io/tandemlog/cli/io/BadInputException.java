package io.tandemlog.cli.io;

import static java.util.Objects.requireNonNull;

import java.util.function.Supplier;

/** Bad usage or bad input, which ends a command with exit code 2. */
public final class BadInputException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public BadInputException(String message) {
    super(message, null, false, false);
  }

  /** Returns the result of {@code parser}, whose {@link IllegalArgumentException} is bad input. */
  public static <T> T checkInput(Supplier<T> parser) {
    try {
      return parser.get();
    } catch (IllegalArgumentException e) {
      throw new BadInputException(String.valueOf(e.getMessage()));
    }
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }
}
