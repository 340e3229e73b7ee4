// Escaped templates, and redrawing that keeps focus, scrolling and a click in progress.

class Markup {
  constructor(text) {
    this.text = text;
  }
}

function markup(value) {
  if (value instanceof Markup) return value.text;
  if (Array.isArray(value)) return value.map(markup).join("");
  if (value === null || value === undefined || value === false) return "";
  return String(value).replace(/[&<>"']/g, (letter) => `&#${letter.charCodeAt(0)};`);
}

export const $ = (selector) => document.querySelector(selector);

export const html = (parts, ...values) => new Markup(parts.map((part, i) => part + markup(values[i])).join(""));

export function show(element, content) {
  const template = document.createElement("template");
  template.innerHTML = markup(content);
  morph(element, template.content);
}

function morph(element, model) {
  const old = [...element.childNodes];
  const wanted = [...model.childNodes];
  wanted.forEach((node, i) => {
    if (!old[i]) element.append(node);
    else if (old[i].nodeName !== node.nodeName) old[i].replaceWith(node);
    else if (!old[i].isEqualNode(node)) copy(old[i], node);
  });
  old.slice(wanted.length).forEach((node) => node.remove());
}

function copy(node, model) {
  if (node.nodeType !== Node.ELEMENT_NODE) return void (node.nodeValue = model.nodeValue);
  for (const name of node.getAttributeNames()) if (!model.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of model.attributes) if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  morph(node, model);
}
