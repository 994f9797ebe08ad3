package com.rivanne.console.output;

import java.io.BufferedWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;

/**
 * Standard output whose first write failure ends the command. {@link System#out} hides failures, so
 * an export to a full disk would seem to succeed and {@code --follow | head} would never end.
 */
public final class StandardOutput extends OutputStream {
  private static final int BUFFER_CHARS = 64 << 10;

  private final OutputStream target = new FileOutputStream(FileDescriptor.out);
  private boolean failed;

  private StandardOutput() {}

  public static PrintWriter openWriter() {
    return new PrintWriter(
        new BufferedWriter(
            new OutputStreamWriter(new StandardOutput(), StandardCharsets.UTF_8), BUFFER_CHARS));
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    if (failed) {
      return;
    }
    try {
      target.write(bytes, offset, length);
    } catch (IOException exception) {
      failed = true;
      throw new WriteException(exception);
    }
  }

  /** Unchecked, so that it passes through {@link PrintWriter}. */
  public static final class WriteException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean brokenPipe;

    private WriteException(IOException cause) {
      super("cannot write to standard output: " + cause.getMessage(), cause);
      brokenPipe = "Broken pipe".equals(cause.getMessage());
    }

    public boolean isBrokenPipe() {
      return brokenPipe;
    }
  }
}
