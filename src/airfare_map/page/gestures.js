// Turns a mouse, a wheel and fingers into panning, zooming, choosing and hovering.

const SLOP_PX = 6; // a pointer that has moved less than this has tapped

/** Calls `pan(dx, dy)`, `zoom(factor, x, y)`, `tap(event)`, and `hover(event)`, whose event is null when it ends. */
export function listen(element, { pan, zoom, tap, hover }) {
  const pointers = new Map();
  let moved = false;

  /** The middle of the pointers that are down, and the distance between the first two. */
  function grip() {
    const [first, second = first] = pointers.values();
    return { x: (first.x + second.x) / 2, y: (first.y + second.y) / 2, spread: Math.hypot(first.x - second.x, first.y - second.y) };
  }

  element.onwheel = (event) => {
    event.preventDefault();
    const notch = event.deltaMode ? 15 : event.ctrlKey ? 100 : 400; // a pinch on a touchpad comes as Ctrl and the wheel
    zoom(Math.exp(-event.deltaY / notch), event.offsetX, event.offsetY);
  };
  element.onpointerdown = (event) => {
    pointers.set(event.pointerId, { x: event.offsetX, y: event.offsetY });
    moved = pointers.size > 1;
    element.setPointerCapture(event.pointerId);
  };
  element.onpointermove = (event) => {
    const last = pointers.get(event.pointerId);
    if (!last) return hover(event);
    if (!moved && Math.hypot(event.offsetX - last.x, event.offsetY - last.y) < SLOP_PX) return;
    moved = true;
    hover(null);
    const before = grip();
    Object.assign(last, { x: event.offsetX, y: event.offsetY });
    const after = grip();
    pan(after.x - before.x, after.y - before.y);
    if (before.spread && after.spread) zoom(after.spread / before.spread, after.x, after.y);
  };
  element.onpointerup = (event) => pointers.delete(event.pointerId) && !moved && tap(event);
  element.onpointercancel = (event) => pointers.delete(event.pointerId);
  element.onpointerleave = () => hover(null);
}
