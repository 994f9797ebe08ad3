package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.util.List;

/** The exit code and the output of one command. */
record CommandOutput(int exitCode, String stdout, String stderr) {
  CommandOutput assertExitCode(int expected) {
    assertThat(exitCode).as(stderr).isEqualTo(expected);
    return this;
  }

  CommandOutput assertSuccess() {
    return assertExitCode(0);
  }

  List<String> getLines() {
    return stdout.lines().toList();
  }

  JsonNode parseJson() {
    try {
      return new JsonMapper().readTree(stdout);
    } catch (IOException exception) {
      throw new AssertionError("stdout is not JSON: " + this, exception);
    }
  }

  List<CsvRow> parseCsv() throws IOException {
    return CsvRow.parseRows(stdout);
  }
}
