// Everything reaches the page as text. The page's security policy would refuse markup anyway.

export const byId = (id) => document.getElementById(id);

/** Leaves an element alone if it already says this, so that a selection survives the next poll. */
export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

/** Gives a parent exactly this many children, keeping those that it has. */
export function resize(parent, length, tag) {
  while (parent.children.length > length) parent.lastElementChild.remove();
  while (parent.children.length < length) parent.append(document.createElement(tag));
  return [...parent.children];
}

/**
 * Shows items in a table, in place. A column has a title, a `text` for an item, and optionally a `kind` of cell, a `tone`
 * and a bar's `share` for an item, an `action` that makes an item's cell a button, and `onTitle` that makes its title one.
 */
export function fillTable(table, columns, items, note = '') {
  setText(table.createCaption(), note);
  table.caption.hidden = !note;
  const head = resize(table.createTHead(), 1, 'tr')[0];
  head.hidden = items.length === 0;
  resize(head, columns.length, 'th').forEach((cell, index) => {
    const { title, kind = '', onTitle, sorted } = columns[index];
    cell.className = kind;
    cell.ariaSort = sorted ? 'other' : null;
    fillCell(cell, title, onTitle);
  });
  resize(table.tBodies[0] ?? table.createTBody(), items.length, 'tr').forEach((row, place) => {
    const item = items[place];
    resize(row, columns.length, 'td').forEach((cell, index) => {
      const { text, kind = '', tone, share, action } = columns[index];
      cell.className = `${kind} ${tone?.(item) ?? ''} ${share ? 'bar' : ''}`;
      if (share) cell.style.setProperty('--share', share(item) || 0);
      fillCell(cell, String(text(item)), action?.(item));
    });
  });
}

function fillCell(cell, text, onClick) {
  if (Boolean(onClick) !== Boolean(cell.firstElementChild)) {
    cell.replaceChildren(...(onClick ? [document.createElement('button')] : []));
  }
  if (onClick) cell.firstElementChild.onclick = onClick;
  setText(cell.firstElementChild ?? cell, text);
}
