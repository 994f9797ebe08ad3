package com.rivanne.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class CommandReferenceTest {
  private static final Path PUBLISHED_PAGE = Path.of("../../docs/operators/commands.md");

  /** {@code scripts/write-command-reference} copies this file to {@link #PUBLISHED_PAGE}. */
  private static final Path GENERATED_PAGE = Path.of("target/commands.md");

  @Test
  void shouldPublishTheCurrentCommandsAndOptions() throws IOException {
    String expected = new CommandReference(Subcommands.selectCommands()).renderMarkdown();
    Files.writeString(GENERATED_PAGE, expected);

    assertThat(PUBLISHED_PAGE)
        .as("the command reference is stale; run scripts/write-command-reference")
        .hasContent(expected);
  }
}
