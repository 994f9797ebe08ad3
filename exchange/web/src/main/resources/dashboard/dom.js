/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function getElement(id) {
  const element = document.getElementById(id);
  if (element === null) {
    throw new Error(`no element has the ID ${id}`);
  }
  return element;
}

/**
 * Strings become text nodes, so no value is ever parsed as HTML.
 *
 * @param {string} tagName
 * @param {string} className
 * @param {(Node | string)[]} children
 * @returns {HTMLElement}
 */
export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {string} id
 * @param {(values: Record<string, string>) => void} handler
 */
export function handleSubmit(id, handler) {
  const form = /** @type {HTMLFormElement} */ (getElement(id));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    handler(
      Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, String(value)])),
    );
  });
}
