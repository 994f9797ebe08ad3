package com.rivanne.peerbenchmarks;

import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcProcessor;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Executor;

/** Proposes each request, which is a group number and a batch, as one log entry. */
record JraftBatchProcessor(List<Node> nodesByGroup) implements RpcProcessor<byte[]> {
  @Override
  public void handleRequest(RpcContext context, byte[] request) {
    ByteBuffer buffer = ByteBuffer.wrap(request);
    Node node = nodesByGroup.get(buffer.getInt());
    node.apply(new Task(buffer.slice(), new JraftCountingStateMachine.Responder(context)));
  }

  @Override
  public String interest() {
    return byte[].class.getName();
  }

  /** Stays on the I/O thread, which saves a handoff and keeps a connection's batches in order. */
  @Override
  public Executor executor() {
    return Runnable::run;
  }
}
