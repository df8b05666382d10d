const changeTimeoutMilliseconds = 30000;
// Robots report the result of a change within these times.
const resultDelaysMilliseconds = [2000, 5000];

// sendChange returns the outcome of a request of the JSON API: "applied", "refused" or "unknown".
async function sendChange(body, idempotencyKey) {
  try {
    const response = await fetch(new URL("api/v1/rollouts", pageURL), {
      method: "POST",
      headers: { "Content-Type": "application/json", "Idempotency-Key": idempotencyKey },
      body,
      signal: AbortSignal.timeout(changeTimeoutMilliseconds),
    });
    if (response.ok) {
      return { outcome: "applied" };
    }
    const failure = await response.json().catch(() => null);
    return { outcome: response.status < 500 ? "refused" : "unknown", message: failure?.message ?? `HTTP status ${response.status}` };
  } catch {
    return { outcome: "unknown", message: "the registry does not answer" };
  }
}

// openConfirmation copies the dialog of button, with its request, out of main. A refresh therefore changes neither.
function openConfirmation(button) {
  const dialog = document.importNode(document.getElementById(button.dataset.dialog).content.querySelector("dialog"), true);
  const [cancelButton, confirmButton, urgentCheckbox, result] = [".cancel", ".confirm", "input", ".result"].map((selector) => dialog.querySelector(selector));
  const idempotencyKey = crypto.getRandomValues(new Uint32Array(4)).join("-");
  let body = null;

  confirmButton.addEventListener("click", async (event) => {
    if (event.detail > 1) {
      return; // The first click of a double click may be the one that opened the dialog.
    }
    const isRepetition = body !== null;
    body ??= urgentCheckbox?.checked ? dialog.dataset.urgentRequest : dialog.dataset.request;
    dialog.querySelectorAll("button, input").forEach((control) => (control.disabled = true));
    const { outcome, message } = await sendChange(body, idempotencyKey);
    if (outcome === "applied") {
      await refreshPage();
      dialog.close();
      resultDelaysMilliseconds.forEach((delay) => setTimeout(refreshPage, delay));
      return;
    }

    const isUnknown = outcome === "unknown";
    const refusal = isRepetition ? "The repetition was refused" : "The request was refused";
    result.textContent = isUnknown ? `The change may or may not have been made: ${message}. Trying again cannot make it twice.` : `${refusal}: ${message}. The page now shows the current state.`;
    Object.assign(confirmButton, { textContent: "Try again", disabled: !isUnknown, hidden: !isUnknown });
    Object.assign(cancelButton, { textContent: "Close", disabled: false });
    showDialog(dialog);
    cancelButton.focus();
    refreshPage();
  });
  cancelButton.addEventListener("click", (event) => event.detail > 1 || dialog.close());
  dialog.addEventListener("close", () => {
    dialog.remove();
    document.getElementById(button.id)?.focus();
  });
  showDialog(dialog);
}

// showDialog also reopens one that the user has closed before its result arrived.
function showDialog(dialog) {
  if (!dialog.open) {
    document.body.append(dialog);
    dialog.showModal();
  }
}

document.addEventListener("click", (event) => {
  const button = event.target.closest("button[data-dialog]");
  if (button) {
    openConfirmation(button);
  }
});
