package com.rivanne.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.console.ExitCode;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;

/** The outcome of a command that ran in the test's process. */
public record CommandResult(int exitCode, String output, String errors) {
  public static CommandResult runCommand(ClusterDirectory directory, String... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    String[] allArguments =
        Stream.concat(Stream.of("--cluster=" + directory.root()), Stream.of(arguments))
            .toArray(String[]::new);
    int exitCode = Main.runCommand(new PrintWriter(output), new PrintWriter(errors), allArguments);
    return new CommandResult(exitCode, output.toString(), errors.toString());
  }

  /** Returns the standard output. */
  public String assertSuccess() {
    assertThat(exitCode).as(errors).isEqualTo(ExitCode.SUCCESS);
    return output;
  }

  public void assertFailure(String... messageParts) {
    assertError(ExitCode.FAILURE, messageParts);
  }

  public void assertBadInput(String... messageParts) {
    assertError(ExitCode.BAD_INPUT, messageParts);
  }

  private void assertError(int expectedExitCode, String... messageParts) {
    assertThat(errors).contains(messageParts).doesNotContain("\tat ");
    assertThat(exitCode).isEqualTo(expectedExitCode);
  }
}
