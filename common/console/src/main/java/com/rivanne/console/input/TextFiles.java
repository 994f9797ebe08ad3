package com.rivanne.console.input;

import com.rivanne.console.InputException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads whole text files, with errors that name the file. */
public final class TextFiles {
  private static final long MAX_FILE_BYTES = 64 << 20;

  private TextFiles() {}

  public static String readText(Path file) throws IOException {
    if (Files.size(file) > MAX_FILE_BYTES) {
      throw new InputException(file + " is larger than " + MAX_FILE_BYTES + " bytes");
    }
    try {
      return Files.readString(file);
    } catch (CharacterCodingException exception) {
      throw new InputException(file + " is not UTF-8 text", exception);
    }
  }
}
