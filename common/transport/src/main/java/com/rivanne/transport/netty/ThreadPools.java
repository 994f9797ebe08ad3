package com.rivanne.transport.netty;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Pools of daemon threads that drop tasks submitted after shutdown. */
final class ThreadPools {

  private ThreadPools() {}

  static ExecutorService createPool(String name, int threadCount) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory(name, true),
            new ThreadPoolExecutor.DiscardPolicy());
    // A thread started on demand would inherit the CPU of a pinned event loop.
    pool.prestartAllCoreThreads();
    return pool;
  }
}
