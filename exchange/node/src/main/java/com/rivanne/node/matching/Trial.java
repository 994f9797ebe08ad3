package com.rivanne.node.matching;
import com.rivanne.transport.EventLoop;
final class Trial {
  static final ThreadLocal<Trial> T = new ThreadLocal<>();
  static final int[] MIN = {0, 16, 1 << 20};
  static Trial get(EventLoop l) { if (T.get() == null) T.set(new Trial(l)); return T.get(); }
  int min; long slice, requests, entries, inSystem, lastNs, area, busy, start;
  void change(long now, int n) { area += inSystem * (now - lastNs); lastNs = now; inSystem += n; }
  Trial(EventLoop l) { l.scheduleRepeating(2_000_000, () -> {
    long s = System.currentTimeMillis() / 500;
    if (s == slice) return;
    long b = l.getStatistics().busyNs(), now = l.getTimeNs(); change(now, 0);
    String line = slice + " " + requests + " " + entries + " " + area + " " + (b - busy) + " " + (now - start) + "\n";
    try (var o = new java.io.FileOutputStream(System.getenv("TRIAL_FILE"), true)) { o.write(line.getBytes()); } catch (java.io.IOException e) { throw new RuntimeException(e); }
    slice = s; min = MIN[(int) (s % 3)]; requests = entries = area = 0; busy = b; start = now; }); }
}