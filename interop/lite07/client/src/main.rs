//! A publisher and subscriber on the unmodified crate moq-net. The argument is a protocol.
//! Each input line is a command of `Client::execute_command`, and each output line an event.

mod transport;

use std::time::Duration;

use moq_net::{Timescale, Timestamp, frame::Frame, origin, track};
use tokio::io::AsyncBufReadExt;
use tokio::task::spawn_local;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

/// Frame n has the payload "frame n", and n times this timestamp.
const FRAME_INTERVAL_MS: u64 = 20;
const FRAMES_PER_GROUP: u64 = 5;

struct Client {
    protocol: String,
    published: origin::Producer,
    subscribed: origin::Producer,
    sessions: Vec<moq_net::Session>,
    routes: Vec<origin::Route>,
    credentials: Vec<moq_net::auth::Credential>,
    completion: tokio::sync::watch::Sender<bool>,
}

fn start_origin() -> origin::Producer {
    let (producer, driver) = origin::Producer::new(origin::Config::default());
    spawn_local(moq_net::clock::run(driver));
    producer
}

fn spawn_task(label: String, task: impl Future<Output = Result<()>> + 'static) {
    spawn_local(async move {
        match task.await {
            Ok(()) => println!("{label} done"),
            Err(error) => println!("{label} error {error}"),
        }
    });
}

/// The track "gaps" leaves the span of each group to moq-net. The others end it at the next group's start.
async fn produce_track(track: track::Producer, name: &str, completion: tokio::sync::watch::Receiver<bool>) -> Result<()> {
    let mut ticks = tokio::time::interval(Duration::from_millis(FRAME_INTERVAL_MS));
    let mut number = 0;
    while !*completion.borrow() {
        let (first_number, payload) = (number, |number| format!("frame {number}"));
        let make_frame = |number| match name {
            "untimed" => Frame::new(Timestamp::unscaled(first_number / FRAMES_PER_GROUP), payload(number)),
            _ => Frame::new(Timestamp::from_millis(number * FRAME_INTERVAL_MS).unwrap(), payload(number)),
        };
        let mut group = track.append_group(make_frame(number))?;
        for index in 1..FRAMES_PER_GROUP {
            ticks.tick().await;
            group.write_frame(make_frame(number + index))?;
        }
        number += FRAMES_PER_GROUP;
        if name == "gaps" || name == "untimed" { group.finish()? } else { group.finish_at(number * FRAME_INTERVAL_MS)? };
        ticks.tick().await;
    }
    println!("produced {name} {number}");
    let _finished = track.finish()?;
    std::future::pending().await
}

async fn read_group(label: String, mut group: moq_net::group::Consumer) -> Result<()> {
    while let Some(frame) = group.read_frame().await? {
        let milliseconds = frame.timestamp.as_millis().map_or("none".into(), |value| value.to_string());
        println!("{label} {} at {milliseconds}", String::from_utf8_lossy(&frame.payload));
    }
    Ok(())
}

impl Client {
    async fn execute_command(&mut self, line: &str) -> Result<()> {
        let label = line.to_string();
        match line.split(' ').collect::<Vec<_>>()[..] {
            ["connect", address, path, ref token @ ..] => {
                let mut client = moq_net::Client::new().with_publisher(self.published.consume()).with_subscriber(self.subscribed.clone());
                client = client.with_url(format!("moqt://{address}{path}").parse()?);
                if let [token] = token {
                    client = client.with_token(moq_net::setup::Token { kind: 0, value: token.to_string().into() });
                }
                let (session, driver) = client.connect(kio::clock::now(), transport::dial_relay(address, &self.protocol).await?).await?;
                spawn_local(async { println!("closed {}", moq_net::clock::run(driver).await) });
                self.sessions.push(session);
            }
            ["disconnect"] => drop(self.sessions.remove(0)),
            ["renew", token] => {
                let credential = self.sessions[0].auth().add(token.to_string())?;
                match kio::wait(|waiter| credential.poll_answered(waiter)).await {
                    Ok(()) => println!("renewed"),
                    Err(error) => println!("not renewed: {error}"),
                }
                self.credentials.push(credential);
            }
            ["publish", name] => {
                let route = self.published.route(name, origin::RouteOptions::hidden())?;
                for name in ["spans", "gaps", "untimed", "compressed"] {
                    let mut info = track::Info::default().with_timescale((name != "untimed").then_some(Timescale::MILLI)).with_max_age(None);
                    if name == "compressed" {
                        info = info.with_compression(track::Compression::Deflate);
                    }
                    spawn_task(format!("track {name}"), produce_track(route.broadcast().create_track(name, info).ok_or("the track exists")?, name, self.completion.subscribe()));
                }
                route.announce()?;
                self.routes.push(route);
            }
            ["complete"] => _ = self.completion.send_replace(true),
            ["unpublish"] => self.routes.clear(),
            ["watch"] => {
                let mut announced = self.subscribed.consume().announced();
                spawn_local(async move {
                    while let Some(event) = announced.next().await {
                        match event {
                            moq_net::announce::Event::Present(announce) => println!("start {}", announce.prefix),
                            moq_net::announce::Event::Absent(announce) => println!("end {}", announce.prefix),
                            _ => {}
                        }
                    }
                });
            }
            [verb @ ("subscribe" | "fetch"), name, track_name, start] => {
                let mut follower = self.subscribed.consume().follow(name, None)?;
                let (is_fetch, track_name, start) = (verb == "fetch", track_name.to_string(), start.to_string());
                spawn_task(label.clone(), async move {
                    let broadcast = follower.available().await?.ok_or("the origin has closed")?;
                    let track = broadcast.track(&track_name)?;
                    if is_fetch {
                        return read_group(label, track.fetch_group(start.parse()?, None).await?).await;
                    }
                    let start = match start.as_str() {
                        "live" => track::Start::Live { min: Some(Duration::ZERO), max: Some(Duration::from_secs(10)) },
                        "oldest" => track::Start::Oldest,
                        time => track::Start::Time(time.parse()?),
                    };
                    let mut subscriber = track.subscribe(track::Subscription::from(start)).await?;
                    while let Some(group) = subscriber.recv_group().await? {
                        read_group(label.clone(), group).await?;
                    }
                    Ok(())
                });
            }
            _ => return Err(format!("the command {line:?} is unknown").into()),
        }
        Ok(())
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    tracing_subscriber::fmt().with_env_filter(tracing_subscriber::EnvFilter::from_default_env()).with_ansi(false).with_writer(std::io::stderr).init();
    let commands = async {
        let protocol = std::env::args().nth(1).ok_or("expected a protocol")?;
        let (published, subscribed, completion) = (start_origin(), start_origin(), Default::default());
        let mut client = Client { protocol, published, subscribed, sessions: vec![], routes: vec![], credentials: vec![], completion };
        let mut lines = tokio::io::BufReader::new(tokio::io::stdin()).lines();
        while let Some(line) = lines.next_line().await? {
            client.execute_command(&line).await?;
        }
        Ok(())
    };
    tokio::task::LocalSet::new().run_until(commands).await
}
