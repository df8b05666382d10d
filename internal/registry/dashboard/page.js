const refreshIntervalMilliseconds = 15000;
const outage = document.getElementById("outage");
const logoutButton = document.getElementById("logout");
const logoutFailure = document.getElementById("logout-failure");
let stopped = new AbortController();
// fetch refuses a URL with credentials, which location.href may have.
const pageURL = location.origin + location.pathname;

// loadMain returns the current content, or throws an Error with the reason why there is none.
async function loadMain() {
  const signal = AbortSignal.any([stopped.signal, AbortSignal.timeout(refreshIntervalMilliseconds)]);
  const response = await fetch(pageURL + location.search, { signal }).catch(() => {
    throw new Error("the registry does not answer");
  });
  const page = new DOMParser().parseFromString(await response.text(), "text/html");
  if (!response.ok || !page.querySelector("main")) {
    throw new Error(page.getElementById("failure")?.textContent ?? `HTTP status ${response.status}`);
  }
  return page.querySelector("main");
}

async function refreshPage() {
  if (document.hidden || stopped.signal.aborted) {
    return;
  }
  try {
    const main = await loadMain();
    const focusedID = document.activeElement?.id;
    document.querySelector("main").replaceWith(main);
    document.getElementById(focusedID)?.focus({ preventScroll: true });
    outage.textContent = "";
  } catch (error) {
    const time = document.querySelector("time")?.textContent;
    outage.textContent = time ? `This data is old, from ${time}: ${error.message}. Retrying.` : "";
  }
}

// A browser forgets a password only for another that the server has accepted, so the server accepts an empty login.
function logOut() {
  stopped.abort();
  logoutButton.disabled = true;
  const request = new XMLHttpRequest();
  request.open("GET", pageURL + "?logout", true, "logout", "logout");
  request.timeout = refreshIntervalMilliseconds;
  request.onloadend = () => {
    if (request.status !== 204) {
      stopped = new AbortController();
      logoutButton.disabled = false;
      logoutFailure.textContent = "The logout failed, because the registry did not answer. Try again, or close the browser.";
      return;
    }
    const link = Object.assign(document.createElement("a"), { href: pageURL, textContent: "Log in again" });
    document.body.replaceChildren("You are logged out. ", link);
  };
  request.send();
}

setInterval(refreshPage, refreshIntervalMilliseconds);
document.addEventListener("visibilitychange", refreshPage);
logoutButton.addEventListener("click", logOut);
