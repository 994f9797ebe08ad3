package com.rivanne.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Offers the input events of native sockets to a {@link Reader} before their channels. Events that
 * also report space, a close or an error go straight to the channel. Owned by one event loop.
 */
final class ReadInterceptor {
  private final IdentityHashMap<Object, InterceptedHandle> handlesByChannelHandle =
      new IdentityHashMap<>();

  interface Reader {
    /**
     * Reads any part of the socket's input, since epoll reports the rest again. Returns false to
     * pass the event on to the channel. Must not throw.
     */
    boolean tryRead();

    /** Runs before the channel handles an event or is closed by its loop. Must not throw. */
    void beforeChannelAccess();
  }

  IoHandlerFactory wrapFactory(IoHandlerFactory factory) {
    return executor -> new InterceptingHandler(factory.newHandler(executor));
  }

  /** Lasts until {@code channel} leaves this loop. Has no effect on a channel without epoll. */
  void setReader(Channel channel, Reader reader) {
    InterceptedHandle handle = handlesByChannelHandle.get(channel.unsafe());
    if (handle != null) {
      handle.reader = reader;
    }
  }

  private final class InterceptedHandle implements EpollIoHandle {
    private final EpollIoHandle channelHandle;
    private @Nullable Reader reader;

    InterceptedHandle(EpollIoHandle channelHandle) {
      this.channelHandle = channelHandle;
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      boolean isInputOnly = ((EpollIoEvent) event).ops().equals(EpollIoOps.EPOLLIN);
      if (reader == null || !isInputOnly || !reader.tryRead()) {
        notifyReader();
        channelHandle.handle(registration, event);
      }
    }

    @Override
    public FileDescriptor fd() {
      return channelHandle.fd();
    }

    @Override
    public void registered() {
      handlesByChannelHandle.put(channelHandle, this);
      channelHandle.registered();
    }

    @Override
    public void unregistered() {
      handlesByChannelHandle.remove(channelHandle, this);
      channelHandle.unregistered();
    }

    @Override
    public void close() throws Exception {
      notifyReader();
      channelHandle.close();
    }

    private void notifyReader() {
      if (reader != null) {
        reader.beforeChannelAccess();
      }
    }
  }

  private final class InterceptingHandler implements IoHandler {
    private final IoHandler handler;

    InterceptingHandler(IoHandler handler) {
      this.handler = handler;
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
      return handler.register(
          handle instanceof EpollIoHandle epollHandle
              ? new InterceptedHandle(epollHandle)
              : handle);
    }

    @Override
    public void initialize() {
      handler.initialize();
    }

    @Override
    public int run(IoHandlerContext context) {
      return handler.run(context);
    }

    @Override
    public void prepareToDestroy() {
      handler.prepareToDestroy();
    }

    @Override
    public void destroy() {
      handler.destroy();
    }

    @Override
    public void wakeup() {
      handler.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
      return handler.isCompatible(handleType);
    }
  }
}
