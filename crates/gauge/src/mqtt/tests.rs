use std::io::{Read, Write};
use std::net::TcpListener;

use tokio::sync::oneshot;

use super::*;

fn published(payload: &str, id: Option<u16>) -> tidewatch_mqtt::link::Message {
    tidewatch_mqtt::link::Message {
        topic: "t".into(),
        payload: payload.to_owned().into(),
        id,
        is_repeat: false,
        is_retained: false,
        is_old: false,
        labels: Vec::new(),
    }
}

/// The gauge is slow to take the messages, so its acknowledgement meets a connection that is long gone.
#[tokio::test]
async fn a_write_that_fails_costs_no_message_that_has_come() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let broker = listener.local_addr().unwrap().to_string().parse().unwrap();
    let (gone, is_gone) = oneshot::channel();
    std::thread::spawn(move || {
        let (mut stream, mut bytes) = (listener.accept().unwrap().0, [0; 512]);
        stream.set_nodelay(true).unwrap();
        assert!(stream.read(&mut bytes).unwrap() > 0);
        stream.write_all(&[0x20, 3, 1, 0, 0]).unwrap();
        assert!(stream.read(&mut bytes).unwrap() > 0);
        let rest = [0x30, 5, 0, 1, b't', 0, b'2'].repeat(99);
        stream.write_all(&[&[0x32, 7, 0, 1, b't', 0, 1, 0, b'1'][..], &rest].concat()).unwrap();
        drop(stream);
        gone.send(())
    });
    let (gauge, mut deliveries) = mpsc::channel(1);
    let subscription = Subscription { broker, client_id: Some("gauge".into()), topic: "t".into() };
    let (_stop, stopped) = watch::channel(false);
    tokio::spawn(listen(subscription, Declaration::default(), Saved::default(), gauge, stopped));
    let Some(Delivery::Message(topics)) = deliveries.recv().await else { panic!("no topics") };
    (topics.stored)();
    is_gone.await.unwrap();

    let mut count = 0;
    while let Some(Delivery::Message(message)) = deliveries.recv().await {
        (message.stored)();
        count += 1;
    }
    assert_eq!(count, 100);
}

/// If each message waited for its own sync, a slow disk would keep acknowledgements and pings from the broker.
/// It would hang up and send the same messages again, and the gauge would sign them again, without end.
#[tokio::test]
async fn the_connection_is_served_while_messages_wait_for_the_disk() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let broker = listener.local_addr().unwrap().to_string().parse().unwrap();
    let (finished, acknowledged) = oneshot::channel();
    std::thread::spawn(move || {
        let (mut stream, mut bytes, mut heard) = (listener.accept().unwrap().0, [0; 512], Vec::new());
        assert!(stream.read(&mut bytes).unwrap() > 0);
        let (connack, publish) = ([0x20, 3, 0, 0, 0], |id| [0x32, 7, 0, 1, b't', 0, id, 0, b'1']);
        stream.write_all(&[&connack[..], &publish(1), &publish(2)].concat()).unwrap();
        let has_puback = |heard: &[u8], id| heard.windows(4).any(|it| it[0] == 0x40 && it[2..] == [0, id]);
        while !has_puback(&heard, 1) {
            let count = stream.read(&mut bytes).unwrap();
            assert!(count > 0, "the gauge hung up");
            heard.extend(&bytes[..count]);
        }
        finished.send(has_puback(&heard, 2))
    });
    let (gauge, mut deliveries) = mpsc::channel(8);
    let subscription = Subscription { broker, client_id: Some("gauge".into()), topic: "t".into() };
    let (_stop, stopped) = watch::channel(false);
    tokio::spawn(listen(subscription, Declaration::default(), Saved::default(), gauge, stopped));
    assert!(matches!(deliveries.recv().await, Some(Delivery::Forget(_))), "the broker has no session");
    let Some(Delivery::Message(topics)) = deliveries.recv().await else { panic!("no topics") };
    (topics.stored)();

    let mut waiting = Vec::new();
    while waiting.len() < 2 {
        let next = tokio::time::timeout(Duration::from_secs(30), deliveries.recv()).await;
        if let Delivery::Message(message) = next.expect("the second waits for the first").unwrap() {
            waiting.push(message.stored);
        }
    }
    waiting.remove(0)();
    assert_eq!(acknowledged.await, Ok(false), "only what is on disk is acknowledged");
}

/// Earlier releases noted only the topics. Under a subscription of MQTT 5, the retain flag is on new messages too.
#[tokio::test]
async fn a_retained_message_is_taken_from_an_inherited_session_whose_broker_has_dropped_version_5() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let broker = listener.local_addr().unwrap().to_string().parse().unwrap();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let mut hello = [0; 512];
            if stream.read(&mut hello).is_ok_and(|_| hello[8] == 4) {
                let [retained, plain] =
                    [(0x33, 1), (0x32, 2)].map(|(flags, id)| [flags, 6, 0, 1, b't', 0, id, b'0' + id]);
                stream.write_all(&[&[0x20, 2, 1, 0][..], &retained, &plain].concat()).unwrap();
                stream.read_to_end(&mut Vec::new()).ok();
            }
        }
    });
    let (gauge, mut deliveries) = mpsc::channel(8);
    let subscription = Subscription { broker, client_id: Some("gauge".into()), topic: "t".into() };
    let ((_stop, stopped), saved) =
        (watch::channel(false), Saved { session: "t".into(), ..Saved::default() });
    tokio::spawn(listen(subscription, Declaration::default(), saved, gauge, stopped));
    loop {
        let Delivery::Message(message) = deliveries.recv().await.unwrap() else { continue };
        (message.stored)();
        if let Some(row) = message.rows.rows.first() {
            return assert_eq!(row.sample.measurements[0].value, 1);
        }
    }
}

#[tokio::test]
async fn a_pause_leaves_a_gap_while_rain_is_published_at_qos_0() {
    let (gauge, mut deliveries) = mpsc::channel(16);
    let mut inbox = Inbox::new("t".into(), Declaration::default(), Saved::default(), gauge);
    let tip = published("rain=1", None);
    inbox.take(&tip, || false, true).await;
    inbox.queue.watch = crate::watch::Watch::resume(Some(crate::now_ms() - 60_000));
    for _ in 0..2 {
        inbox.take(&tip, || false, true).await;
    }
    let gaps = std::iter::from_fn(|| deliveries.try_recv().ok()).filter_map(|it| Some(it.message()?.has_gap));
    assert_eq!(Vec::from_iter(gaps), [false, true, false, false]);
}

/// Starts on what is `saved`, and stops after one level of the broker's queue. It tells whether that leaves a gap.
async fn doubts_a_queued_level(saved: &mut Saved, id: u16) -> bool {
    let (gauge, mut deliveries) = mpsc::channel(16);
    let mut inbox = Inbox::new("t".into(), Declaration::default(), saved.clone(), gauge);
    inbox.reconnect(true).await;
    inbox.note_topics(&["t".into()]).await;
    inbox.take(&published(&format!("level={id}"), Some(id)), || false, true).await;
    assert!(inbox.queue.is_draining());
    drop(inbox);
    let (mut count, mut has_gap) = (0, false);
    while let Some(delivery) = deliveries.recv().await {
        let Delivery::Message(message) = delivery else { continue };
        count += message.rows.rows.len();
        has_gap |= message.rows.may_be_older || count > 0 && message.has_gap;
        saved.marks.extend(message.origin.map(|it| (it.id, it.digest)));
        if let Some(session) = message.progress.session {
            saved.session = session;
        }
    }
    assert_eq!(count, 1);
    has_gap
}

#[tokio::test]
#[should_panic(expected = "an old level passes for a new one")]
async fn known_issue_the_rest_of_a_lost_spools_queue_leaves_gaps_after_a_restart() {
    let mut saved = Saved::default();
    assert!(doubts_a_queued_level(&mut saved, 1).await, "the first start leaves no gap");
    assert!(doubts_a_queued_level(&mut saved, 2).await, "an old level passes for a new one");
}

#[tokio::test]
async fn a_queue_is_doubted_after_an_earlier_start_only_if_that_had_no_session() {
    for topics in [vec!["t".into()], vec![]] {
        let (gauge, mut deliveries) = mpsc::channel(16);
        // A gauge does this when it stops, even if it has never reached its broker.
        Inbox::new("t".into(), Declaration::default(), Saved::default(), gauge).note_topics(&topics).await;
        let Some(Delivery::Message(note)) = deliveries.recv().await else { panic!("nothing is noted") };
        let mut saved = Saved { session: note.progress.session.unwrap(), ..Saved::default() };
        assert_eq!(doubts_a_queued_level(&mut saved, 1).await, topics.is_empty(), "{topics:?}");
    }
}
