package quicloop

type messageEvent struct {
	onMessage func(data []byte)
	byteCount int
}

// eventQueue holds the callbacks that arise under Loop.mutex, until the loop runs them without it.
type eventQueue struct {
	readers     []*stream
	callbacks   []func()
	messages    []messageEvent
	messageData []byte
}

func (q *eventQueue) isEmpty() bool { return len(q.readers)+len(q.callbacks)+len(q.messages) == 0 }

func (q *eventQueue) addMessage(onMessage func(data []byte), data []byte) {
	q.messages, q.messageData = append(q.messages, messageEvent{onMessage, len(data)}), append(q.messageData, data...)
}

// rearmReaders lets later input queue the readers again. It needs Loop.mutex.
func (q *eventQueue) rearmReaders() {
	for _, reader := range q.readers {
		reader.polling.isReaderQueued = false
	}
}

// runCallbacks empties the queue, and reports whether it held anything.
func (q *eventQueue) runCallbacks() bool {
	if q.isEmpty() {
		return false
	}
	for _, reader := range q.readers {
		reader.polling.onReadable()
	}
	data := q.messageData
	for _, message := range q.messages {
		message.onMessage(data[:message.byteCount:message.byteCount])
		data = data[message.byteCount:]
	}
	for _, callback := range q.callbacks {
		callback()
	}
	clear(q.readers)
	clear(q.callbacks)
	clear(q.messages)
	*q = eventQueue{q.readers[:0], q.callbacks[:0], q.messages[:0], q.messageData[:0]}
	return true
}
