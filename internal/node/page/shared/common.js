// What all of Tallyfold's pages share. Text enters a page only as text, never as markup.

const patienceMs = 5000;

export const $ = (id) => document.getElementById(id);

export const number = (n, decimals = 0) =>
  n.toLocaleString("en", { minimumFractionDigits: decimals, maximumFractionDigits: decimals });

export const plural = (n, noun) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;

export function duration(seconds) {
  if (seconds < 100) return `${number(seconds)} s`;
  if (seconds < 6000) return `${number(seconds / 60)} min`;
  if (seconds < 172800) return `${number(seconds / 3600)} h`;
  return `${number(seconds / 86400)} days`;
}

// say leaves equal text alone, so that a selection survives and a screen reader does not repeat itself.
export function say(element, text) {
  if (element.textContent !== String(text)) element.textContent = text;
}

export const copyOf = (template) => $(template).content.firstElementChild.cloneNode(true);

export function svg(tag, attributes = {}) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  return element;
}

// showList gives parent a child for each item. An item keeps its element, and the
// keyboard's focus, from one call to the next.
export function showList(parent, items, { key, make, update }) {
  const focused = document.activeElement;
  const old = new Map([...parent.children].map((child) => [child.dataset.key, child]));
  items.forEach((item, i) => {
    const name = String(key(item));
    const child = old.get(name) ?? make(item);
    old.delete(name);
    child.dataset.key = name;
    update?.(child, item);
    if (parent.children[i] !== child) parent.insertBefore(child, parent.children[i] ?? null);
  });
  for (const child of old.values()) child.remove();
  if (document.activeElement !== focused) focused.focus({ preventScroll: true });
}

// showState sets the masthead's pill, and the notices below it: each is [tone, headline, advice].
export function showState(tone, word, notices) {
  $("state").className = `pill ${tone}`;
  say($("state"), word);
  showList($("notices"), notices, {
    key: String,
    make([tone, headline, advice]) {
      const notice = document.createElement("p");
      const strong = document.createElement("strong");
      notice.className = `notice ${tone}`;
      strong.textContent = headline;
      notice.append(strong, " ", advice);
      return notice;
    },
  });
}

// call returns the answer's code and its JSON, and throws if no answer comes.
export async function call(path, method = "GET", request = undefined) {
  // The page's own address may have a password in it, which fetch refuses.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { method, body: JSON.stringify(request), cache: "no-store", signal: AbortSignal.timeout(patienceMs) });
  return { code: response.status, body: await response.json() };
}

// poll never overlaps its calls, and makes none while nobody can see the page.
export async function poll(everyMs, refresh) {
  for (;;) {
    if (document.hidden) {
      await new Promise((seen) => document.addEventListener("visibilitychange", seen, { once: true }));
    }
    await refresh().catch(reportError);
    await new Promise((due) => setTimeout(due, everyMs));
  }
}
