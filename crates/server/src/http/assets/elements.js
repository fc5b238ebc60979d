// Builds and updates elements. Text from the server only ever becomes text nodes.

const SIZE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function formatSize(bytes) {
  const exponent = bytes > 0 ? Math.floor(Math.log2(bytes) / 10) : 0;
  return `${(bytes / 1024 ** exponent).toFixed(exponent > 0 ? 1 : 0)} ${SIZE_UNITS[exponent]}`;
}

export const formatDuration = (ms) => (ms < 1000 ? `${ms} ms` : `${(ms / 1000).toFixed(1)} s`);

/** `columns` are [title, function from an item to a string or node, class]. */
export function renderTable(id, columns, items, emptyText) {
  const createRow = (tag, getContent) =>
    createElement("tr", {}, ...columns.map((column) => createElement(tag, { className: column[2] ?? "" }, getContent(column))));
  const rows = items.map((item) => createRow("td", ([, format]) => format(item)));
  const emptyRow = createElement("tr", {}, createElement("td", { className: "empty" }, emptyText));
  const table = createElement("table", { id }, ...(items.length ? [createRow("th", ([title]) => title), ...rows] : [emptyRow]));
  const focusedLink = getElement(id).querySelector("a:focus");
  updateNode(getElement(id), table);
  // The link's item may now be in another row.
  if (focusedLink && !focusedLink.isConnected) getElement(id).querySelector(`a[href="${focusedLink.hash}"]`)?.focus({ preventScroll: true });
}

/** Replaces only the cells that changed, so that focus, selection and a click in progress survive a refresh. */
function updateNode(current, next) {
  if (current.isEqualNode(next)) return;
  if (!["TABLE", "TR"].includes(current.tagName)) return current.replaceWith(next);
  const [currentChildren, nextChildren] = [[...current.children], [...next.children]];
  currentChildren.forEach((child, index) => (nextChildren[index] ? updateNode(child, nextChildren[index]) : child.remove()));
  current.append(...nextChildren.slice(currentChildren.length));
}
