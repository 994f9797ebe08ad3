package com.rivanne.cli.common;

import com.rivanne.configuration.ClusterDirectory;
import java.io.PrintWriter;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The base of every command. {@link #call} returns an {@link ExitCode}. */
public abstract class ClusterCommand implements Callable<Integer> {
  @Mixin ClusterOption clusterOption = new ClusterOption();
  @Spec @Nullable CommandSpec commandSpec;

  protected final ClusterDirectory getClusterDirectory() {
    return clusterOption.getDirectory();
  }

  /** Returns the buffered writer for data, which is flushed when the command ends. */
  protected final PrintWriter getOut() {
    return Objects.requireNonNull(commandSpec).commandLine().getOut();
  }

  /** Returns the writer for progress and errors, which is flushed after each line. */
  protected final PrintWriter getErr() {
    return Objects.requireNonNull(commandSpec).commandLine().getErr();
  }
}
