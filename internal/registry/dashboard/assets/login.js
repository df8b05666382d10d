const logoutButton = document.getElementById("logout");
const logoutFailure = document.getElementById("logout-failure");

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

logoutButton.addEventListener("click", logOut);
