package com.rivanne.systemtests;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** A command, and the CSV that an earlier release printed for it. */
record RecordedAnswer(String command, String stdout) {
  private static final Pattern ANSWER = Pattern.compile("\\$ (?<command>.*)\n(?<stdout>[^$]*)");

  static List<RecordedAnswer> readAnswers(Path file) throws IOException {
    return ANSWER
        .matcher(Files.readString(file))
        .results()
        .map(match -> new RecordedAnswer(match.group("command"), match.group("stdout")))
        .toList();
  }

  /** Returns the command line that repeats {@code command}. By default, a list waits only 2 s. */
  static String appendOptions(String command) {
    boolean isList = command.matches("(instrument|auction) list.*");
    return command + (isList ? " --timeout 120" : "") + " --format csv";
  }
}
