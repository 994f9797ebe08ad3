/** Decodes the messages of clients and matching nodes, and passes each to its component. */
package com.rivanne.gateway.dispatch;
