// Plays the broadcast that the page's query selects, as in /?url=https://relay.example.net:4443/&name=live/show.hang
import "@moq/watch/element";

const query = new URLSearchParams(location.search);
const url = query.get("url") ?? "http://127.0.0.1:7003/";
const name = query.get("name") ?? "live/demo.hang";

const player = document.querySelector("moq-watch");
player.setAttribute("url", url);
player.setAttribute("name", name);
player.broadcast.out.status.watch((status) => {
  document.querySelector("#status").textContent = `${name} at ${new URL(url).host}: ${status}`;
});
document.querySelector("#sound").addEventListener("change", (event) => {
  player.muted = !event.target.checked;
});
