/** The capacity of a gateway, its division among credentials, and the order rates of firms. */
package com.rivanne.gateway.limits;
