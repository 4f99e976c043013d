//! Raw QUIC for moq-net, which has no transport of its own.

#![allow(deprecated, reason = "the TLS provider needs no post-quantum algorithms")]

use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Poll, ready};

use bytes::Bytes;
use kio::Waiter;
use moq_net::transport::{self, poll};
use quinn::{ConnectionError, ReadError, VarInt, WriteError};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, SignatureScheme};

#[derive(Debug, Clone)]
pub enum Error {
    Session(ConnectionError),
    Stream(Option<u32>),
}

impl std::fmt::Display for Error {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{self:?}")
    }
}

impl std::error::Error for Error {}

impl transport::Error for Error {
    fn session_error(&self) -> Option<(u32, String)> {
        let Self::Session(ConnectionError::ApplicationClosed(close)) = self else { return None };
        Some((close.error_code.into_inner() as u32, String::from_utf8_lossy(&close.reason).into()))
    }

    fn stream_error(&self) -> Option<u32> {
        if let Self::Stream(code) = self { *code } else { None }
    }
}

fn convert_stream_code(code: VarInt) -> Error {
    Error::Stream(Some(code.into_inner() as u32))
}

type BoxedFuture<T> = Pin<Box<dyn Future<Output = T> + Send>>;

/// Polls one future at a time for any number of callers.
struct Operation<T>(Mutex<(Option<BoxedFuture<T>>, Arc<Wakers>)>);

#[derive(Default)]
struct Wakers(Mutex<kio::WaiterList>);

impl std::task::Wake for Wakers {
    fn wake(self: Arc<Self>) {
        self.0.lock().unwrap().take().wake();
    }
}

impl<T> Default for Operation<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Operation<T> {
    fn poll_future<F: Future<Output = T> + Send + 'static>(&self, waiter: &Waiter, start: impl FnOnce() -> F) -> Poll<T> {
        let (future, wakers) = &mut *self.0.lock().unwrap();
        waiter.register(&mut wakers.0.lock().unwrap());
        let waker = wakers.clone().into();
        let result = ready!(future.get_or_insert_with(|| Box::pin(start())).as_mut().poll(&mut std::task::Context::from_waker(&waker)));
        *future = None;
        Poll::Ready(result)
    }
}

#[derive(Default)]
struct Operations {
    accept_uni: Operation<Result<quinn::RecvStream, ConnectionError>>,
    accept_bi: Operation<Result<(quinn::SendStream, quinn::RecvStream), ConnectionError>>,
    open_uni: Operation<Result<quinn::SendStream, ConnectionError>>,
    open_bi: Operation<Result<(quinn::SendStream, quinn::RecvStream), ConnectionError>>,
    closed: Operation<ConnectionError>,
}

pub struct Session {
    connection: quinn::Connection,
    protocol: String,
    operations: Operations,
}

macro_rules! poll_connection {
    ($session:ident.$method:ident, $waiter:ident) => {
        $session.operations.$method.poll_future($waiter, || {
            let connection = $session.connection.clone();
            async move { connection.$method().await }
        })
    };
}

pub async fn dial_relay(address: &str, protocol: &str) -> Result<Session, Box<dyn std::error::Error>> {
    let mut tls = rustls::ClientConfig::builder().dangerous().with_custom_certificate_verifier(Arc::new(AnyCertificate)).with_no_client_auth();
    tls.alpn_protocols = vec![protocol.into()];
    let config = quinn::ClientConfig::new(Arc::new(quinn::crypto::rustls::QuicClientConfig::try_from(tls)?));
    let connection = quinn::Endpoint::client("127.0.0.1:0".parse()?)?.connect_with(config, address.parse()?, "localhost")?.await?;
    Ok(Session { connection, protocol: protocol.into(), operations: Operations::default() })
}

fn wrap_streams((send, receive): (quinn::SendStream, quinn::RecvStream)) -> poll::BiStreams<Session> {
    (wrap_send_stream(send), poll::Buffered::new(ReceiveStream(receive)))
}

fn wrap_send_stream(stream: quinn::SendStream) -> SendStream {
    SendStream { stream, stopped: Operation::default() }
}

impl poll::Session for Session {
    type SendStream = SendStream;
    type RecvStream = poll::Buffered<ReceiveStream>;
    type Error = Error;

    fn poll_accept_uni(&self, waiter: &Waiter) -> Poll<Result<Self::RecvStream, Error>> {
        poll_connection!(self.accept_uni, waiter).map_ok(|stream| poll::Buffered::new(ReceiveStream(stream))).map_err(Error::Session)
    }
    fn poll_accept_bi(&self, waiter: &Waiter) -> Poll<Result<poll::BiStreams<Self>, Error>> {
        poll_connection!(self.accept_bi, waiter).map_ok(wrap_streams).map_err(Error::Session)
    }
    fn poll_open_uni(&self, waiter: &Waiter, _: poll::SendOptions<'_, NoGroup>) -> Poll<Result<SendStream, Error>> {
        poll_connection!(self.open_uni, waiter).map_ok(wrap_send_stream).map_err(Error::Session)
    }
    fn poll_open_bi(&self, waiter: &Waiter, _: poll::SendOptions<'_, NoGroup>) -> Poll<Result<poll::BiStreams<Self>, Error>> {
        poll_connection!(self.open_bi, waiter).map_ok(wrap_streams).map_err(Error::Session)
    }
    fn poll_closed(&self, waiter: &Waiter) -> Poll<Error> {
        poll_connection!(self.closed, waiter).map(Error::Session)
    }
    fn send_group(&self, _: i64) -> Option<NoGroup> {
        None
    }
    fn send_datagram(&self, _: Bytes, _: poll::SendOptions<'_, NoGroup>) -> Result<(), Error> {
        Err(Error::Stream(None))
    }
    fn poll_recv_datagram(&self, _: &Waiter) -> Poll<Result<Bytes, Error>> {
        Poll::Pending
    }
    fn max_datagram_size(&self) -> usize {
        0
    }
    fn protocol(&self) -> Option<&str> {
        Some(&self.protocol)
    }
    fn address(&self) -> transport::Address {
        transport::Address::Setup
    }
    fn close(&self, code: u32, reason: &str) {
        self.connection.close(code.into(), reason.as_bytes());
    }
}

#[derive(Clone)]
pub struct NoGroup;

impl poll::SendGroup for NoGroup {
    fn set_priority(&mut self, _: i64) {}
}

pub struct SendStream {
    stream: quinn::SendStream,
    stopped: Operation<Result<Option<VarInt>, quinn::StoppedError>>,
}

impl poll::SendStream for SendStream {
    type Error = Error;
    type Group = NoGroup;
    type Offset = ();

    fn offset(&self) {}
    fn poll_write(&mut self, waiter: &Waiter, data: &[u8]) -> Poll<Result<usize, Error>> {
        Pin::new(&mut self.stream).poll_write(&mut waiter.context(), data).map_err(|error| match error {
            WriteError::Stopped(code) => convert_stream_code(code),
            WriteError::ConnectionLost(cause) => Error::Session(cause),
            _ => Error::Stream(None),
        })
    }
    fn set_priority(&mut self, _: i64) {}
    fn set_group(&mut self, _: &NoGroup) {}
    fn finish(&mut self) -> Result<(), Error> {
        self.stream.finish().map_err(|_| Error::Stream(None))
    }
    fn reset(&mut self, code: u32) {
        let _ = self.stream.reset(code.into());
    }
    fn reset_at(&mut self, _: &(), code: u32) {
        self.reset(code);
    }
    fn poll_closed(&self, waiter: &Waiter) -> Poll<Result<(), Error>> {
        self.stopped.poll_future(waiter, || self.stream.stopped()).map(|result| match result {
            Ok(None) => Ok(()),
            Ok(Some(code)) => Err(convert_stream_code(code)),
            Err(quinn::StoppedError::ConnectionLost(cause)) => Err(Error::Session(cause)),
            Err(_) => Err(Error::Stream(None)),
        })
    }
}

pub struct ReceiveStream(quinn::RecvStream);

impl poll::Chunks for ReceiveStream {
    type Error = Error;

    fn poll_read_chunk(&mut self, waiter: &Waiter, max_bytes: usize) -> Poll<Result<Option<Bytes>, Error>> {
        waiter.poll_future(std::pin::pin!(self.0.read_chunk(max_bytes, true))).map_ok(|chunk| chunk.map(|chunk| chunk.bytes)).map_err(|error| match error {
            ReadError::Reset(code) => convert_stream_code(code),
            ReadError::ConnectionLost(cause) => Error::Session(cause),
            _ => Error::Stream(None),
        })
    }
    fn stop(&mut self, code: u32) {
        let _ = self.0.stop(code.into());
    }
}

/// The relays of the tests have throw-away certificates.
#[derive(Debug)]
struct AnyCertificate;

impl ServerCertVerifier for AnyCertificate {
    fn verify_server_cert(&self, _: &CertificateDer, _: &[CertificateDer], _: &ServerName, _: &[u8], _: UnixTime) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }
    fn verify_tls12_signature(&self, _: &[u8], _: &CertificateDer, _: &DigitallySignedStruct) -> Result<HandshakeSignatureValid, rustls::Error> {
        Ok(HandshakeSignatureValid::assertion())
    }
    fn verify_tls13_signature(&self, _: &[u8], _: &CertificateDer, _: &DigitallySignedStruct) -> Result<HandshakeSignatureValid, rustls::Error> {
        Ok(HandshakeSignatureValid::assertion())
    }
    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        rustls::crypto::ring::default_provider().signature_verification_algorithms.supported_schemes()
    }
}
