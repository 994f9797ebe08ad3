package com.rivanne.cli;

import com.rivanne.client.ClientException;
import com.rivanne.cluster.control.ListingException;
import com.rivanne.console.CommandException;
import com.rivanne.console.ExitCode;
import com.rivanne.console.InputException;
import com.rivanne.console.output.StandardOutput;
import com.rivanne.operator.OperatorException;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.StorageException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns an exception into a message and an exit code. Only a bug prints a stack trace. */
final class ErrorReporter {
  private final PrintWriter err;

  ErrorReporter(PrintWriter err) {
    this.err = err;
  }

  int reportUsageError(ParameterException exception) {
    int exitCode = printError(ExitCode.BAD_INPUT, exception.getMessage());
    UnmatchedArgumentException.printSuggestions(exception, err);
    String commandName = exception.getCommandLine().getCommandSpec().qualifiedName();
    err.println("Run '" + commandName + " --help' for usage.");
    return exitCode;
  }

  int reportFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    String message = failure.getMessage();
    if (cause != null && isWrapper(failure)) {
      return reportFailure(cause);
    }
    return switch (failure) {
      case InputException _ -> printError(ExitCode.BAD_INPUT, message);
      case NoSuchFileException _ -> printError(ExitCode.BAD_INPUT, message + ": no such file");
      case AccessDeniedException _ -> printError(ExitCode.FAILURE, message + ": permission denied");
      case FileAlreadyExistsException _ -> printError(ExitCode.FAILURE, message + ": file exists");
      case StandardOutput.WriteException write ->
          write.isBrokenPipe() ? ExitCode.FAILURE : printError(ExitCode.FAILURE, message);
      case CommandException _,
          ClientException _,
          OperatorException _,
          ListingException _,
          StorageException _,
          CorruptDataException _,
          IOException _ ->
          printError(ExitCode.FAILURE, message);
      default -> {
        err.print("error: internal failure: ");
        failure.printStackTrace(err);
        yield ExitCode.FAILURE;
      }
    };
  }

  private static boolean isWrapper(Throwable failure) {
    return failure instanceof UncheckedIOException
        || failure instanceof CompletionException
        || failure instanceof ExecutionException;
  }

  private int printError(int exitCode, @Nullable String message) {
    err.println("error: " + message);
    return exitCode;
  }
}
