"""A relay on a real rooftop: the kernel's interfaces, routes, radio statistics and queues."""
