"""Households behind plain routers, under a gateway and under the shapers that it competes with."""
