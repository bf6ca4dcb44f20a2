// Keeps a page current. It fetches the page again and changes only the nodes that differ,
// so typed text, scroll positions, the focus and unfolded text all stay.

const intervalMs = 2000;
const timeoutMs = 10000;

/**
 * Makes a node equal to its counterpart in a newer page.
 * @param {Node} node
 * @param {Node} fresh
 */
function update(node, fresh) {
  if (!(node instanceof Element && fresh instanceof Element)) {
    if (node.nodeValue !== fresh.nodeValue) node.nodeValue = fresh.nodeValue;
    return;
  }
  if (node instanceof HTMLFormElement) return; // It is the viewer's, as is whether text is unfolded.
  for (const name of new Set([...node.getAttributeNames(), ...fresh.getAttributeNames()])) {
    const value = fresh.getAttribute(name);
    if (name === "open" || value === node.getAttribute(name)) continue;
    if (value === null) node.removeAttribute(name);
    else node.setAttribute(name, value);
  }
  updateChildren(node, fresh);
}

/**
 * Nodes are counterparts if they have the same tag and id. Those without an id pair up in order.
 * @param {Node} node
 * @returns {string}
 */
function keyOf(node) {
  return node instanceof Element ? `${node.nodeName}#${node.id}` : node.nodeName;
}

/**
 * Moving or removing a node would blur it. So the child with the focus stays, and the others go around it.
 * @param {Element} parent
 * @param {Element} fresh
 */
function updateChildren(parent, fresh) {
  const spare = Map.groupBy(parent.childNodes, keyOf);
  const focused = [...parent.children].find((child) => child.contains(document.activeElement));
  const wanted = [...fresh.childNodes].map((child) => {
    const kept = spare.get(keyOf(child))?.shift();
    if (kept) update(kept, child);
    return kept ?? child;
  });
  for (const child of [...spare.values()].flat()) {
    if (child !== focused || !(child instanceof HTMLTableRowElement)) child.remove();
    else for (const cell of [...child.cells]) if (!cell.contains(document.activeElement)) cell.textContent = ""; // Its facts are old.
  }
  let place = parent.firstChild;
  for (const child of wanted) {
    if (child === place || child === focused) place = child.nextSibling;
    else parent.insertBefore(child, place);
  }
}

/** @returns {Promise<void>} */
async function refresh() {
  const main = document.querySelector("main[data-live]");
  if (!main) return;
  const response = await fetch(location.href, { signal: AbortSignal.timeout(timeoutMs) });
  if (response.status === 401) return location.reload();
  const page = new DOMParser().parseFromString(await response.text(), "text/html");
  const fresh = page.querySelector("main");
  if (!fresh) throw new Error(`the gateway answered ${response.status}`);
  update(main, fresh);
  const [caller, freshCaller] = [document, page].map((root) => root.querySelector("#caller"));
  if (caller && freshCaller) update(caller, freshCaller);
  document.title = page.title;
}

// After Back, a browser would show the filters as they were last typed, over the rows of the earlier ones.
window.addEventListener("pageshow", () => {
  for (const form of document.forms) if (form.classList.contains("filters")) form.reset();
});

for (;;) {
  await new Promise((resolve) => setTimeout(resolve, intervalMs));
  if (document.hidden || !document.querySelector("#live:checked")) continue;
  const failed = await refresh().then(() => false, () => true);
  document.body.classList.toggle("stale", failed);
}
