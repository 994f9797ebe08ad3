package com.rivanne.benchmarks;

import java.io.File;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Alternates the {@link ShardBenchmark} of several builds in one JVM, in slices so short that a
 * host's changing load affects all alike. The arguments are a {@link Traffic} and each build's
 * class path, whose first element names it. A further {@code Traffic} among them applies to the
 * builds after it.
 */
public final class BuildComparison {
  private static final int REQUESTS_PER_SLICE = 100_000;
  private static final int WARMUP_SLICE_COUNT = 25;
  private static final int SLICE_COUNT = 40;

  private final String name;
  private final Object benchmark;

  private BuildComparison(String classPath, String traffic)
      throws IOException, ReflectiveOperationException {
    name = Path.of(classPath.split(File.pathSeparator, 2)[0]).getFileName() + " " + traffic;
    List<URL> urls = new ArrayList<>();
    for (String element : classPath.split(File.pathSeparator, -1)) {
      urls.add(Path.of(element).toUri().toURL());
    }
    var loader = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    Class<?> type = loader.loadClass("com.rivanne.benchmarks.ShardBenchmark");
    benchmark = type.getConstructor().newInstance();
    Field trafficField = type.getField("traffic");
    trafficField.set(benchmark, trafficField.getType().getField(traffic).get(null));
    type.getField("meanRequestsPerEntry").set(benchmark, FlowBenchmark.MEAN_REQUESTS_PER_ENTRY);
    type.getField("leaderCount").set(benchmark, 5);
    type.getMethod("fillBooks").invoke(benchmark);
  }

  public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
    System.getProperties().putIfAbsent(FlowRecorder.SEED_PROPERTY, "" + System.nanoTime());
    List<BuildComparison> builds = new ArrayList<>();
    String traffic = arguments[0];
    for (String argument : arguments) {
      if (argument.matches("[A-Z_]+")) {
        traffic = argument;
      } else {
        builds.add(new BuildComparison(argument, traffic));
      }
    }
    double[][] timesNs = new double[builds.size()][SLICE_COUNT];
    for (int slice = -WARMUP_SLICE_COUNT; slice < SLICE_COUNT; slice++) {
      for (int build = 0; build < builds.size(); build++) {
        timesNs[build][Math.max(0, slice)] = builds.get(build).measureSlice();
      }
    }
    for (int build = 0; build < builds.size(); build++) {
      Object finished = builds.get(build).benchmark;
      finished.getClass().getMethod("verifyAndClose").invoke(finished);
      double[] ownNs = timesNs[build];
      double[] ratios =
          IntStream.range(0, SLICE_COUNT)
              .mapToDouble(slice -> ownNs[slice] / timesNs[0][slice])
              .sorted()
              .toArray();
      System.out.printf(
          "%s: mean %.0f ns, median ratio %.3f%n",
          builds.get(build).name,
          Arrays.stream(ownNs).sum() / SLICE_COUNT,
          ratios[SLICE_COUNT / 2]);
    }
  }

  /** Returns the nanoseconds for each request. */
  private double measureSlice() throws ReflectiveOperationException {
    Object rounds = invokeOnField("recorder", "recordBurst", int.class, REQUESTS_PER_SLICE);
    long startNs = System.nanoTime();
    invokeOnField("replayer", "replayRounds", List.class, rounds);
    return (double) (System.nanoTime() - startNs) / REQUESTS_PER_SLICE;
  }

  private Object invokeOnField(String fieldName, String methodName, Class<?> type, Object argument)
      throws ReflectiveOperationException {
    Field field = benchmark.getClass().getDeclaredField(fieldName);
    field.setAccessible(true);
    Method method = field.getType().getDeclaredMethod(methodName, type);
    method.setAccessible(true);
    return method.invoke(field.get(benchmark), argument);
  }
}
