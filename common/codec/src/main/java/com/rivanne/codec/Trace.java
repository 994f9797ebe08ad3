package com.rivanne.codec;
import java.nio.file.*; import java.util.concurrent.*;
public final class Trace {
  public static final boolean ON = System.getenv("TRACE") != null;
  static final ConcurrentLinkedQueue<long[]> Q = new ConcurrentLinkedQueue<>();
  public static void add(long kind, long epoch, long shard, long size) { if (ON) Q.add(new long[] {kind, System.nanoTime(), epoch, shard, size}); }
  static { if (ON) { Thread t = new Thread(Trace::run, "trace"); t.setDaemon(true); t.start(); } }
  static void run() {
    try (var w = Files.newBufferedWriter(Path.of(System.getenv("TRACE"), "t" + ProcessHandle.current().pid()))) {
      while (true) { Thread.sleep(500);
        for (long[] f; (f = Q.poll()) != null; ) { for (long o : f) { w.write(Long.toString(o)); w.write(' '); } w.write('\n'); }
        w.flush(); }
    } catch (Exception e) { e.printStackTrace(); }
  }
}
