//! The packets of MQTT 5.

use std::fmt::Debug;

use bytes::BytesMut;
use rumqttc::mqttbytes::QoS;
use rumqttc::mqttbytes::v5::{
    ConnAck, Connect, ConnectAuth, ConnectProperties, ConnectReturnCode, Packet, PubAck, RetainForwardRule,
    Subscribe, SubscribeFilter, SubscribeProperties, SubscribeReasonCode, UnsubAckReason, Unsubscribe,
};

use super::{Answer, Event, Hello, Incoming, LinkError, Message, Request, Welcome, malformed};
use crate::{Broker, KEEP_ALIVE_S};

pub(super) fn write_hello(broker: &Broker, hello: &Hello, to: &mut BytesMut) -> Result<(), LinkError> {
    let properties = ConnectProperties {
        session_expiry_interval: Some(hello.expiry_s),
        receive_maximum: Some(hello.window),
        ..ConnectProperties::default()
    };
    let connect = Connect {
        keep_alive: KEEP_ALIVE_S,
        client_id: hello.client_id.clone(),
        clean_start: hello.expiry_s == 0,
        properties: Some(properties),
    };
    let login = broker.login.clone().map_or(ConnectAuth::None, |(username, password)| {
        ConnectAuth::UsernamePassword { username, password: password.into() }
    });
    put(&Packet::Connect(connect, None, login), to)
}

pub(super) fn write(request: Request, to: &mut BytesMut) -> Result<(), LinkError> {
    let packet = match request {
        Request::Subscribe(pkid, path, id) => {
            let filter = SubscribeFilter {
                path,
                qos: QoS::AtLeastOnce,
                nolocal: false,
                preserve_retain: true,
                retain_forward_rule: RetainForwardRule::Never,
            };
            let properties = id.map(|_| SubscribeProperties { id, user_properties: Vec::new() });
            Packet::Subscribe(Subscribe { pkid, filters: vec![filter], properties })
        }
        Request::Unsubscribe(pkid, filter) => {
            Packet::Unsubscribe(Unsubscribe { pkid, ..Unsubscribe::new(filter, None) })
        }
        Request::Acknowledge(id) => Packet::PubAck(PubAck::new(id, None)),
        Request::Ping => Packet::PingReq,
    };
    put(&packet, to)
}

fn put(packet: &Packet, to: &mut BytesMut) -> Result<(), LinkError> {
    Ok(packet.write(to, None).map(drop).map_err(std::io::Error::other)?)
}

pub(super) fn read(mut bytes: BytesMut) -> Result<Incoming, LinkError> {
    // A CONNACK without properties is of an earlier version, whatever it says.
    if bytes.starts_with(&[0x20, 2]) {
        return Err(LinkError::Version);
    }
    Ok(Incoming::Event(match Packet::read(&mut bytes, None).map_err(malformed)? {
        Packet::ConnAck(answer) => return welcome(answer).map(Incoming::Welcome),
        Packet::Publish(message) => Event::Message(Message {
            id: (message.qos != QoS::AtMostOnce).then_some(message.pkid),
            is_repeat: message.dup,
            is_retained: message.retain,
            is_old: false,
            labels: message.properties.map(|it| it.subscription_identifiers).unwrap_or_default(),
            topic: message.topic,
            payload: message.payload,
        }),
        Packet::SubAck(answer) => Event::Answer(
            answer.pkid,
            match answer.return_codes[..] {
                [SubscribeReasonCode::Success(QoS::AtMostOnce)] => Answer::AtMostOnce,
                [SubscribeReasonCode::Success(_)] => Answer::Granted,
                [code] => Answer::Refused(words(code, answer.properties.and_then(|it| it.reason_string))),
                _ => return Err(malformed("a SUBACK for other filters than one")),
            },
        ),
        Packet::UnsubAck(answer) => Event::Answer(
            answer.pkid,
            match answer.reasons.first() {
                None | Some(UnsubAckReason::Success | UnsubAckReason::NoSubscriptionExisted) => {
                    Answer::Granted
                }
                Some(code) => Answer::Refused(words(code, answer.properties.and_then(|it| it.reason_string))),
            },
        ),
        Packet::PingResp => Event::Pong,
        Packet::Disconnect(farewell) => {
            let reason = farewell.properties.and_then(|it| it.reason_string.or(it.server_reference));
            return Err(LinkError::Refused(words(farewell.reason_code, reason)));
        }
        other => return Err(malformed(format!("an unasked {:?}", other.packet_type()))),
    }))
}

fn welcome(answer: ConnAck) -> Result<Welcome, LinkError> {
    let properties = answer.properties.as_ref();
    match answer.code {
        ConnectReturnCode::Success => Ok(Welcome {
            has_session: answer.session_present,
            is_version_5: true,
            has_labels: properties.and_then(|it| it.subscription_identifiers_available) != Some(0),
            expiry_s: properties.and_then(|it| it.session_expiry_interval),
            keep_alive_s: properties.and_then(|it| it.server_keep_alive).unwrap_or(KEEP_ALIVE_S),
        }),
        ConnectReturnCode::UnsupportedProtocolVersion => Err(LinkError::Version),
        code => {
            let reason = answer.properties.and_then(|it| it.reason_string.or(it.server_reference));
            Err(LinkError::Refused(words(code, reason)))
        }
    }
}

/// A reason code by its name, and the broker's own text with its control characters escaped.
fn words(code: impl Debug, reason: Option<String>) -> String {
    match reason {
        Some(reason) => format!("{code:?}, {:?}", format!("{reason:.200}")),
        None => format!("{code:?}"),
    }
}
