package com.rivanne.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cli.Main;
import com.rivanne.console.ExitCode;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadCommandTest {
  @ParameterizedTest
  @CsvSource({
    "load missing.toml, is neither a file nor one of",
    "load open --rate 0, rate is 0",
    "load open --connections 0, the number of connections is 0",
    "load open --threads 0, '--threads must be from 1 to 256, found 0'",
    "load open --resting-orders -1, resting_orders is -1"
  })
  void shouldRefuseBadInputBeforeConnecting(String commandLine, String expectedMessage) {
    StringWriter errors = new StringWriter();

    int exitCode =
        Main.runCommand(
            new PrintWriter(Writer.nullWriter()), new PrintWriter(errors), commandLine.split(" "));

    assertThat(exitCode).isEqualTo(ExitCode.BAD_INPUT);
    assertThat(errors.toString()).contains(expectedMessage);
  }
}
