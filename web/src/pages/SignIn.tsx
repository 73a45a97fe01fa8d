// Asks for a token.

import { signedOutBecause, signIn } from "../api/cluster";

export function SignInPage() {
  function onSubmit(event: SubmitEvent) {
    event.preventDefault();
    const fields = new FormData(event.currentTarget as HTMLFormElement);
    void signIn(String(fields.get("token")).trim(), fields.has("remember"));
  }
  return (
    <main class="sign-in">
      <img src="icon.svg" alt="" />
      <h1>Firstlight</h1>
      <p class="quiet">Answers at once, and then exactly.</p>
      <form class="card" onSubmit={onSubmit}>
        <label for="token">Token</label>
        <input
          id="token"
          name="token"
          type="password"
          autoComplete="current-password"
          placeholder="fl_…"
          required
          autoFocus
        />
        {signedOutBecause.value && <p role="alert">{signedOutBecause}</p>}
        <label class="quiet">
          <input type="checkbox" name="remember" /> Stay signed in on this computer
        </label>
        <button class="primary">Sign in</button>
      </form>
      <p class="notes">
        An administrator makes one with <code>firstlight token create</code>.<br />
        Their own is in the cluster's <code>cluster.json</code>.
      </p>
    </main>
  );
}
