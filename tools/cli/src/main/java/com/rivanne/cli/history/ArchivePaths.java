package com.rivanne.cli.history;

import com.rivanne.archive.DayArchive;
import com.rivanne.console.CommandException;
import com.rivanne.console.InputException;
import com.rivanne.storage.Directory;
import com.rivanne.storage.local.LocalDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds archived days from a path that names either one of them or their parent directory. */
public final class ArchivePaths {
  private ArchivePaths() {}

  /** Returns at least one day's directory, in order of days. */
  public static List<Path> listDays(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      throw new InputException(path + " is not a directory");
    }
    if (DayArchive.isComplete(LocalDirectory.openForReading(path))) {
      return List.of(path);
    }
    try (Stream<Path> entries = Files.list(path)) {
      List<Path> days =
          entries
              .filter(entry -> entry.getFileName().toString().matches("day-\\d{5}"))
              .sorted()
              .toList();
      if (days.isEmpty()) {
        throw new InputException(
            path + " is not a complete archive, and has no subdirectory day-NNNNN");
      }
      return days;
    }
  }

  public static DayArchive openArchive(Path dayPath, Executor executor) {
    Directory directory = LocalDirectory.openForReading(dayPath);
    if (!DayArchive.isComplete(directory)) {
      throw new CommandException(dayPath + " is not a complete archive");
    }
    return new DayArchive(directory, executor);
  }

  /** Returns the directory of {@code day}, or of the only day if that is null. */
  static Path selectDay(Path path, @Nullable Integer day) throws IOException {
    List<Path> days = listDays(path);
    if (days.size() == 1) {
      return days.getFirst();
    }
    if (day == null) {
      throw new InputException(
          "--archive " + path + " holds " + days.size() + " days; select one with --day");
    }
    return path.resolve(DayArchive.getDirectoryName(day));
  }
}
