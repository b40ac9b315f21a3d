// All text enters the document through text nodes and attributes.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, attributes, ...children) {
  const element = ["svg", "path", "text"].includes(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

/** Leaves unchanged content alone, and otherwise returns the focus to the element with the same `data-key`. */
export function setChildren(id, ...children) {
  const element = getElement(id);
  const updated = element.cloneNode();
  updated.append(...children);
  if (updated.isEqualNode(element)) return;
  const focusedKey = element.contains(document.activeElement) && document.activeElement.dataset.key;
  element.replaceChildren(...updated.childNodes);
  if (focusedKey) findByKey(element, focusedKey)?.focus({ preventScroll: true });
}

export const findByKey = (parent, key) => parent.querySelector(`[data-key="${CSS.escape(key)}"]`);

/** Fills a description list. Each entry is a term followed by its content; false entries are omitted. */
export function setEntries(id, entries) {
  const createEntry = ([term, ...content]) =>
    createElement("div", {}, createElement("dt", {}, term), createElement("dd", {}, ...content));
  setChildren(id, ...entries.filter(Boolean).map(createEntry));
}

/** Turns the parts of `text` between backticks into code elements. */
export const markCode = (text) => text.split("`").map((part, index) => (index % 2 ? createElement("code", {}, part) : part));

export const markFault = (text, isFault = true) =>
  isFault ? createElement("span", { class: "fault" }, ...markCode(text)) : text;

/** A relative URL would inherit credentials from the page's URL, and fetch refuses those. */
export async function fetchResource(path, timeoutMs, method = "GET") {
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { method, signal: AbortSignal.timeout(timeoutMs) });
  if (!response.ok) throw new Error(`HTTP ${response.status}`);
  return response;
}
