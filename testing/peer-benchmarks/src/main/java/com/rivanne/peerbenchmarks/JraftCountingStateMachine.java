package com.rivanne.peerbenchmarks;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.rpc.RpcContext;

/** Answers each entry with the count of applied bytes, on the group's apply thread. */
final class JraftCountingStateMachine extends StateMachineAdapter {
  private long appliedByteCount;

  /** Exists only on the leader. SOFAJRaft itself runs it only if the entry fails. */
  record Responder(RpcContext context) implements Closure {
    @Override
    public void run(Status status) {
      context.sendResponse(status.toString());
    }
  }

  @Override
  public void onApply(Iterator entries) {
    while (entries.hasNext()) {
      appliedByteCount += entries.getData().remaining();
      if (entries.done() instanceof Responder(RpcContext context)) {
        context.sendResponse(appliedByteCount);
      }
      entries.next();
    }
  }
}
