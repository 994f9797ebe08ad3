package com.rivanne.console;

/** The exit codes of every command. */
public final class ExitCode {
  public static final int SUCCESS = 0;
  public static final int FAILURE = 1;
  public static final int BAD_INPUT = 2;

  private ExitCode() {}
}
