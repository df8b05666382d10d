const refreshIntervalMilliseconds = 15000;
const outage = document.getElementById("outage");
let stopped = new AbortController();
let startedRefreshCount = 0;
let appliedRefreshNumber = 0;
// fetch refuses a URL with credentials, which location.href may have.
const pageURL = location.origin + location.pathname;

// loadMain returns the current content, or throws an Error with the reason why there is none.
async function loadMain() {
  const signal = AbortSignal.any([stopped.signal, AbortSignal.timeout(refreshIntervalMilliseconds)]);
  const query = new URLSearchParams(location.search);
  query.set("tag", query.get("tag") || document.querySelector("main").dataset.tag); // The default tag follows the number of followers.
  const response = await fetch(`${pageURL}?${query}`, { signal }).catch(() => {
    throw new Error("the registry does not answer");
  });
  const page = new DOMParser().parseFromString(await response.text(), "text/html");
  if (!response.ok || !page.querySelector("main")) {
    throw new Error(page.getElementById("failure")?.textContent ?? `HTTP status ${response.status}`);
  }
  return page.querySelector("main");
}

// findTextPosition returns the text node and its offset for an offset in the textContent of element.
function findTextPosition(element, offset) {
  const walker = document.createTreeWalker(element, NodeFilter.SHOW_TEXT);
  while (walker.nextNode() && offset > walker.currentNode.length) {
    offset -= walker.currentNode.length;
  }
  return [walker.currentNode, offset];
}

// saveSelection returns a function that selects the same text again, in the element with the same ID, if that still has it.
function saveSelection() {
  const selection = getSelection();
  const range = selection.isCollapsed ? null : selection.getRangeAt(0);
  const ancestor = range?.commonAncestorContainer;
  const container = (ancestor instanceof Element ? ancestor : ancestor?.parentElement)?.closest("main, main [id]");
  if (!container) {
    return () => {};
  }
  const text = range.toString();
  const prefix = range.cloneRange();
  prefix.collapse(true);
  prefix.setStart(container, 0);
  const occurrenceIndex = prefix.toString().split(text).length - 1;
  return () => {
    const element = document.getElementById(container.id);
    const parts = element?.textContent.split(text) ?? [];
    if (text && occurrenceIndex + 1 < parts.length) {
      const offset = parts.slice(0, occurrenceIndex + 1).join(text).length;
      const [startNode, offsetAfterStart] = findTextPosition(element, offset + 1);
      selection.setBaseAndExtent(startNode, offsetAfterStart - 1, ...findTextPosition(element, offset + text.length));
    }
  };
}

function replaceMain(main) {
  const focusedID = document.activeElement?.id;
  const restoreSelection = saveSelection();
  document.querySelector("main").replaceWith(main);
  document.getElementById(focusedID)?.focus({ preventScroll: true });
  restoreSelection();
}

async function refreshPage() {
  if (document.hidden || stopped.signal.aborted) {
    return;
  }
  const number = ++startedRefreshCount;
  const result = await loadMain().catch((error) => error);
  if (number < appliedRefreshNumber || stopped.signal.aborted) {
    return; // A slow answer must not replace the one that shows the result of an action.
  }
  appliedRefreshNumber = number;
  if (result instanceof Error) {
    const time = document.querySelector("time")?.textContent;
    outage.textContent = time ? `This data is old, from ${time}: ${result.message}. Retrying.` : "";
  } else {
    replaceMain(result);
    outage.textContent = "";
  }
}

setInterval(refreshPage, refreshIntervalMilliseconds);
document.addEventListener("visibilitychange", refreshPage);
